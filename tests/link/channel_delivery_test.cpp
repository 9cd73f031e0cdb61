// Order, expiry and pacing of the packets of a channel.

#include <random>

#include "link/channel_fixture.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

TEST_F(ChannelTest, DeliversEverySizeOnceUnderLossAndReordering) {
  for (const RecoveryMode mode : {RecoveryMode::arq, RecoveryMode::hybrid, RecoveryMode::fec}) {
    sent_sizes.clear();
    received_ids.clear();
    start_link({.delay_ms = 10, .jitter_ms = 3, .reorder_percent = 5, .loss_percent = 10},
               {.recovery_mode = mode});
    std::mt19937 random(1);
    link->run_for(1s, [&] {
      const size_t max_size = random() % 4 == 0 ? max_packet_bytes : 1400;
      send_packet(4 + random() % (max_size - 3), static_cast<TrafficClass>(random() % 3));
    });
    expect_exactly_once_delivery();
  }
}

TEST_F(ChannelTest, FillsDatagramsWhateverThePacketSize) {
  start_link({.delay_ms = 5});
  std::vector<size_t> sizes;
  link->ends[0].observe_datagram = [&](const Bytes& datagram) {
    if (parse_datagram_header(datagram)->type == DatagramType::data) {
      sizes.push_back(datagram.size());
    }
  };
  for (size_t index = 0; index < 1000; ++index) {
    send_packet(600 + index % 300);
  }
  expect_exactly_once_delivery();
  sizes.pop_back();
  EXPECT_THAT(sizes, testing::Each(max_datagram_bytes));
}

TEST_F(ChannelTest, SendsControlThenMediaByDeadlineThenStorage) {
  start_link({.delay_ms = 5});
  send_packet(3000, TrafficClass::storage);
  send_packet(3000, TrafficClass::media, 400ms);
  send_packet(3000, TrafficClass::media, 300ms);
  send_packet(3000, TrafficClass::control);
  link->run_for(100ms);
  EXPECT_THAT(received_ids, ElementsAre(3, 2, 1, 0));
  EXPECT_EQ(last_packet.traffic_class, TrafficClass::storage);
}

TEST_F(ChannelTest, DropsPacketThatCannotArriveInTime) {
  start_link({.delay_ms = 50});
  send_packet(100, TrafficClass::media, 40ms);
  send_packet(100, TrafficClass::media, 60ms);
  link->run_for(1s);
  EXPECT_THAT(received_ids, ElementsAre(1));
  EXPECT_EQ(get_sender().get_counters().expired_packets, 1);
}

TEST_F(ChannelTest, RefusesPacketAtFullQueue) {
  start_link({.delay_ms = 5}, {.max_queue_bytes = 2500});
  EXPECT_TRUE(send_packet(2000));
  EXPECT_FALSE(send_packet(2000));
  EXPECT_TRUE(send_packet(2000, TrafficClass::control));
  EXPECT_EQ(get_sender().get_counters().overflowed_packets, 1);
}

TEST_F(ChannelTest, PacesWithoutOverflowingTheLinkQueue) {
  start_link({.delay_ms = 20, .capacity_mbps = 50});
  for (size_t index = 0; index < 600; ++index) {
    send_packet(10'000, TrafficClass::storage, 10s);
  }
  link->run_for(1100ms);
  EXPECT_EQ(received_ids.size(), 600);
  EXPECT_EQ(link->ends[0].outgoing_model.get_counters().queue_drop_count, 0);
}

}  // namespace
}  // namespace zephyr
