#include "testbed/emulator/link_model.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zephyr {
namespace {

/// 1,000 bytes with the IP and UDP headers.
constexpr size_t payload_bytes = 972;

struct Transmission {
  std::vector<TimePoint> arrivals;
  double loss_ratio = 0;
  double mean_burst_packets = 0;
};

Transmission transmit_packets(const LinkConditions& conditions, Duration interval,
                              int count = 400'000, uint64_t seed = 1) {
  LinkModel model(conditions, seed);
  Transmission result;
  int burst_count = 0;
  bool was_lost = false;
  for (int index = 0; index < count; ++index) {
    const auto arrival = model.transmit_packet(payload_bytes, TimePoint(interval * index));
    if (arrival) {
      result.arrivals.push_back(*arrival);
    }
    burst_count += !arrival && !was_lost ? 1 : 0;
    was_lost = !arrival;
  }
  const auto lost_count = static_cast<double>(count - std::ssize(result.arrivals));
  result.loss_ratio = lost_count / count;
  result.mean_burst_packets = lost_count / std::max(burst_count, 1);
  return result;
}

TEST(LinkModelTest, MatchesLossRatioAndBurstLength) {
  const Transmission result = transmit_packets({.loss_percent = 5, .loss_burst_packets = 4}, 100us);
  EXPECT_NEAR(result.loss_ratio, 0.05, 0.004);
  EXPECT_NEAR(result.mean_burst_packets, 4, 0.3);
}

TEST(LinkModelTest, TimedBurstsDoNotDependOnPacketRate) {
  for (const Duration interval : {500us, 2000us}) {
    const Transmission result =
        transmit_packets({.loss_percent = 5, .loss_burst_ms = 20}, interval);
    EXPECT_NEAR(result.loss_ratio, 0.05, 0.01);
    EXPECT_NEAR(result.mean_burst_packets * to_milliseconds(interval), 20, 3);
  }
}

TEST(LinkModelTest, ModelsThatKnowTheSiteRateShareTheCapacityInProportion) {
  // 80 and 8 Mbit/s on a link of 44 Mbit/s.
  for (const Duration interval : {100us, 1000us}) {
    LinkModel model({.capacity_mbps = 44}, 1);
    for (TimePoint now; now < TimePoint(10s); now += interval) {
      if (now.time_since_epoch() % 50ms == 0s) {
        model.set_site_rate(88, now);
      }
      const std::optional<TimePoint> arrival = model.transmit_packet(payload_bytes, now);
      if (arrival && now > TimePoint(100ms)) {
        ASSERT_NEAR(to_milliseconds(*arrival - now), 50, 1);
      }
    }
    const LinkCounters& counters = model.get_counters();
    EXPECT_NEAR(static_cast<double>(counters.queue_drop_count) / counters.packet_count, 0.5, 0.02);
  }
}

TEST(LinkModelTest, SharedQueueDrainsOnceTheSiteRateExpires) {
  LinkModel model({.capacity_mbps = 8}, 1);
  model.set_site_rate(80, TimePoint(0s));
  const TimePoint expiry(LinkModel::site_rate_lifetime);
  EXPECT_EQ(model.transmit_packet(payload_bytes, expiry + 20ms), expiry + 50ms);
  EXPECT_EQ(model.transmit_packet(payload_bytes, expiry + 60ms), expiry + 61ms);
}

TEST(LinkModelTest, ReordersOnlyIfConfigured) {
  LinkConditions conditions{.delay_ms = 10, .jitter_ms = 5};
  EXPECT_TRUE(std::ranges::is_sorted(transmit_packets(conditions, 100us, 1000).arrivals));
  conditions.reorder_percent = 10;
  EXPECT_FALSE(std::ranges::is_sorted(transmit_packets(conditions, 100us, 1000).arrivals));
}

TEST(LinkModelTest, DropsBehindQueueOfFiftyMilliseconds) {
  const Transmission result = transmit_packets({.delay_ms = 10, .capacity_mbps = 8}, 0us, 100);
  ASSERT_EQ(result.arrivals.size(), 51);
  EXPECT_EQ(result.arrivals.front(), TimePoint(11ms));
  EXPECT_EQ(result.arrivals.back(), TimePoint(61ms));
}

TEST(LinkModelTest, IsDeterministicForSeed) {
  const auto list_arrivals = [](uint64_t seed) {
    return transmit_packets({.jitter_ms = 1, .loss_percent = 5}, 1ms, 1000, seed).arrivals;
  };
  EXPECT_EQ(list_arrivals(1), list_arrivals(1));
  EXPECT_NE(list_arrivals(1), list_arrivals(2));
}

}  // namespace
}  // namespace zephyr
