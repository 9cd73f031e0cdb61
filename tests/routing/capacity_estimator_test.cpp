#include "routing/capacity_estimator.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// A link with a deep buffer delivers 10 Mbit/s of 20, until its queue is 400 ms long.
class DeepQueueEstimateTest : public testing::Test {
 protected:
  static constexpr Duration interval = 10ms;
  static constexpr double slow_bps = 10e6;

  void SetUp() override {
    run_link(2 * slow_bps, slow_bps, 800ms);
    ASSERT_TRUE(estimator.find_capacity_bps());
  }

  void run_link(double sent_bps, double capacity_bps, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      now += interval;
      queue_delay += from_seconds(to_seconds(interval) * (1 - capacity_bps / sent_bps));
      queue_delay = std::max(queue_delay, Duration{});
      estimator.add_sample({.is_up = true,
                            .delay = 20ms + queue_delay,
                            .min_round_trip = 40ms,
                            .sent_bps = sent_bps,
                            .delivered_bps = std::min(sent_bps, capacity_bps),
                            .is_queued = queue_delay > 0ms,
                            .queue_delay = queue_delay},
                           1e9, interval, now);
    }
  }

  RouterConfig config;
  CapacityEstimator estimator{config};
  TimePoint now;
  Duration queue_delay{};
};

TEST_F(DeepQueueEstimateTest, EndsWhenTheLinkReleasesItsQueue) {
  run_link(0.9 * slow_bps, slow_bps, 1500ms);
  ASSERT_GT(queue_delay, 200ms);
  ASSERT_TRUE(estimator.find_capacity_bps());
  run_link(0.9 * slow_bps, 3 * slow_bps, 150ms);
  EXPECT_FALSE(estimator.find_capacity_bps());
}

TEST_F(DeepQueueEstimateTest, StaysWhenTheQueueDrainsAtTheMeasuredCapacity) {
  run_link(0.9 * slow_bps, slow_bps, 5s);
  ASSERT_EQ(queue_delay, 0ms);
  EXPECT_TRUE(estimator.find_capacity_bps());
}

TEST_F(DeepQueueEstimateTest, StaysWhenALowerLoadEndsTheQueue) {
  run_link(0.9 * slow_bps, slow_bps, 1500ms);
  run_link(0.02 * slow_bps, slow_bps, 150ms);
  ASSERT_EQ(queue_delay, 0ms);
  EXPECT_TRUE(estimator.find_capacity_bps());
}

}  // namespace
}  // namespace zephyr
