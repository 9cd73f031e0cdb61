// The order of a channel's queue while more is offered than it may send.

#include "link/channel_fixture.h"

namespace zephyr {
namespace {

class SheddingTest : public ChannelTest {
 protected:
  static constexpr size_t packet_bytes = 1250;

  /// Packet `id` belongs to stream `id % 10`, which is also its priority.
  void send_stream_packet(OutgoingPacket packet = {}) {
    packet.deadline = link->get_time() + relay_frame_deadline;
    packet.shed_priority = static_cast<float>(sent_sizes.size() % 10);
    packet.payload = SharedBytes(make_content(sent_sizes.size(), packet_bytes));
    sent_sizes.push_back(packet_bytes);
    link->send_packet(0, std::move(packet));
  }

  /// Ten streams of 1 Mbit/s.
  void run_streams(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      send_stream_packet();
      link->run_for(1ms);
    }
    link->run_for(1s);
  }

  [[nodiscard]] int64_t count_received_packets(uint32_t stream) const {
    return std::ranges::count_if(received_ids, [&](uint32_t id) { return id % 10 == stream; });
  }
};

TEST_F(SheddingTest, DeliversTheStreamsThatFitDespiteLossAndReturnsTheShedPackets) {
  start_link({.delay_ms = 20, .loss_percent = 2});
  get_sender().set_capacity(6.5e6, /*degraded_link_bps=*/6.5e6);
  run_streams(5s);
  for (const uint32_t stream : {5, 6, 7, 8, 9}) {
    EXPECT_EQ(count_received_packets(stream), 500) << stream;
  }
  EXPECT_LT(count_received_packets(0), 50);
  const std::vector<OutgoingPacket> shed_packets = get_sender().take_shed_packets();
  EXPECT_GT(shed_packets.size() + received_ids.size(), 0.99 * sent_sizes.size());
  EXPECT_LT(std::ranges::max(shed_packets, {}, &OutgoingPacket::shed_priority).shed_priority, 5);
}

TEST_F(SheddingTest, DeliversTheHighestPriorityWhenTheConfiguredCapacityIsExceeded) {
  start_link({.delay_ms = 20});
  get_sender().set_capacity(6.5e6);
  run_streams(5500ms);
  EXPECT_EQ(count_received_packets(9), 550);
  EXPECT_GT(get_sender().take_shed_packets().size() + received_ids.size(),
            0.99 * sent_sizes.size());
  // The backlog of the last 500 ms may arrive, since no traffic follows it.
  std::erase_if(received_ids, [](uint32_t id) { return id >= 5000; });
  EXPECT_LT(count_received_packets(0), 100);
  std::erase_if(received_ids, [](uint32_t id) { return id >= 4500; });
  EXPECT_LT(count_received_packets(0), 75);
}

TEST_F(SheddingTest, ShedsNoBacklogOnceTheOfferedLoadFitsAgain) {
  start_link({.delay_ms = 20});
  get_sender().set_capacity(5e6);
  for (int count = 0; count < 1000; ++count) {
    send_stream_packet();
    link->run_for(1ms);
  }
  ASSERT_THAT(get_sender().take_shed_packets(), testing::Not(testing::IsEmpty()));
  get_sender().set_capacity(13e6);
  run_streams(2s);
  EXPECT_THAT(get_sender().take_shed_packets(), testing::IsEmpty());
}

TEST_F(SheddingTest, ShedsNoBacklogOnceTheOfferedLoadBarelyFits) {
  start_link({.delay_ms = 20});
  get_sender().set_capacity(5e6);
  for (int count = 0; count < 1000; ++count) {
    send_stream_packet();
    link->run_for(1ms);
  }
  ASSERT_THAT(get_sender().take_shed_packets(), testing::Not(testing::IsEmpty()));
  get_sender().set_capacity(get_sender().get_measurements().offered_bps / 0.93);
  run_streams(2s);
  EXPECT_THAT(get_sender().take_shed_packets(), testing::IsEmpty());
}

TEST_F(SheddingTest, PacesOnlyABacklogOfReplaysToTheExclusiveCapacity) {
  start_link({.delay_ms = 20});
  get_sender().set_capacity(40e6);
  get_sender().set_exclusive_capacity(10e6);
  // 100 ms at the exclusive capacity.
  const auto count_burst_packets_after_60_ms = [&](bool is_replay) {
    const size_t initial_count = received_ids.size();
    for (int index = 0; index < 100; ++index) {
      send_stream_packet({.is_replay = is_replay});
    }
    link->run_for(60ms);
    const size_t count = received_ids.size() - initial_count;
    expect_exactly_once_delivery();
    return count;
  };
  EXPECT_LT(count_burst_packets_after_60_ms(/*is_replay=*/true), 55);
  EXPECT_EQ(count_burst_packets_after_60_ms(/*is_replay=*/false), 100);
}

TEST_F(SheddingTest, KeepsTheOrderOfDueTimesForAReplayThatFits) {
  start_link({.delay_ms = 20});
  get_sender().set_capacity(10e6);
  for (int index = 0; index < 200; ++index) {
    send_stream_packet({.is_replay = true});
  }
  expect_exactly_once_delivery();
  EXPECT_TRUE(std::ranges::is_sorted(received_ids));
}

TEST_F(SheddingTest, SendsAnExpeditedPacketAfterMediaAndBeforeOtherStorage) {
  start_link({.delay_ms = 20});
  send_stream_packet({.traffic_class = TrafficClass::storage});
  send_stream_packet({.traffic_class = TrafficClass::storage, .is_expedited = true});
  send_stream_packet();
  link->run_for(1s);
  EXPECT_THAT(received_ids, testing::ElementsAre(2, 1, 0));
}

}  // namespace
}  // namespace zephyr
