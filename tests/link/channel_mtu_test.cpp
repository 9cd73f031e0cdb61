// A channel on a path that silently drops large datagrams.

#include <random>

#include "link/channel_fixture.h"
#include "link/symbol_format.h"

namespace zephyr {
namespace {

class ChannelMtuTest : public ChannelTest {
 protected:
  size_t get_datagram_bytes() { return get_sender().get_measurements().datagram_bytes; }

  /// Sends a packet of random size and class every `interval`.
  void run_random_traffic(Duration interval, Duration duration) {
    link->run_for(duration, [&] {
      if (link->get_time().time_since_epoch() % interval == 0us) {
        const size_t max_size = random() % 2 == 0 ? max_base_packet_bytes : 1400;
        send_packet(4 + random() % (max_size - 3), static_cast<TrafficClass>(random() % 3));
      }
    });
  }

  std::mt19937 random{1};
};

TEST_F(ChannelMtuTest, FindsSmallMtuBeforeFirstPacket) {
  start_link({.delay_ms = 100});
  link->ends[0].path_datagram_bytes = max_datagram_bytes - 1;
  link->restart_end(0);
  link->run_for(1500ms);
  EXPECT_EQ(get_datagram_bytes(), base_datagram_bytes);
  EXPECT_EQ(get_sender().get_measurements().loss_ratio, 0);
  EXPECT_EQ(get_receiver().get_measurements().datagram_bytes, max_datagram_bytes);
  run_random_traffic(1ms, 1s);
  expect_exactly_once_delivery();
  EXPECT_EQ(get_sender().get_counters().retransmitted_bytes, 0);
  EXPECT_EQ(get_sender().get_counters().suspicions, 0);
}

TEST_F(ChannelMtuTest, DeliversEveryPacketSizeInBaseDatagramsUnderLoss) {
  start_link({.delay_ms = 10, .jitter_ms = 3, .reorder_percent = 5, .loss_percent = 5});
  link->ends[0].path_datagram_bytes = base_datagram_bytes;
  link->restart_end(0);
  link->run_for(2s);
  size_t size = 4;
  link->run_for(SimulatedLink::step_interval * (max_base_packet_bytes - 3),
                [&] { send_packet(size++); });
  expect_exactly_once_delivery();
  EXPECT_EQ(get_receiver().get_counters().rejected_datagrams, 0);
}

TEST_F(ChannelMtuTest, LosesNoPacketWhileMtuFallsAndRises) {
  for (const bool drops_whole_trains : {false, true}) {
    for (const Duration interval : {Duration(250us), Duration(5ms), Duration(100ms)}) {
      SCOPED_TRACE(testing::Message() << drops_whole_trains << " " << interval.count());
      sent_sizes.clear();
      received_ids.clear();
      start_link({.delay_ms = 20});
      link->ends[0].drops_whole_trains = drops_whole_trains;
      for (const size_t size : {base_datagram_bytes, max_datagram_bytes, size_t{1392}}) {
        link->ends[0].path_datagram_bytes = size;
        run_random_traffic(interval, size == max_datagram_bytes ? 3s : 2s);
        EXPECT_EQ(get_datagram_bytes(), size == max_datagram_bytes ? size : base_datagram_bytes);
      }
      link->run_for(1s);
      EXPECT_EQ(std::set(received_ids.begin(), received_ids.end()).size(), sent_sizes.size());
    }
  }
}

// The fixture compares the content of each packet.
TEST_F(ChannelMtuTest, RecoversNoWrongBytesFromParityWhileMtuRises) {
  start_link({.delay_ms = 120, .loss_percent = 10});
  for (int cycle = 0; cycle < 40; ++cycle) {
    for (const size_t size : {base_datagram_bytes, max_datagram_bytes}) {
      link->ends[0].path_datagram_bytes = size;
      for (int step = 0; step < 20'000 && get_datagram_bytes() != size; ++step) {
        send_packet(1250);
        link->run_for(2ms);
      }
      ASSERT_EQ(get_datagram_bytes(), size);
    }
    for (int step = 0; step < 100; ++step) {
      send_packet(1250);
      link->run_for(2ms);
    }
  }
  EXPECT_GT(get_receiver().get_counters().recovered_symbols, 1000);
}

TEST_F(ChannelMtuTest, KeepsFullSizeUnderLossAndAfterOutage) {
  for (const double burst_length : {1, 8}) {
    start_link({.delay_ms = 20, .loss_percent = 10, .loss_burst_packets = burst_length});
    for (int index = 0; index < 1000; ++index) {
      change_conditions([&](LinkConditions& conditions) {
        conditions.loss_percent = index % 100 < 10 ? 100 : 10;
      });
      send_packet(1500);
      link->run_for(30ms);
      ASSERT_EQ(get_datagram_bytes(), max_datagram_bytes);
    }
  }
}

}  // namespace
}  // namespace zephyr
