#include "relay/batch_interval.h"

#include <gtest/gtest.h>

#include "base/loop_monitor.h"

namespace zephyr {
namespace {

class BatchIntervalTest : public testing::Test {
 protected:
  /// Returns the interval after 5 s in which each iteration flushes `thin_channel_count` channels.
  Duration run_iterations(uint64_t thin_channel_count, double utilization) {
    for (int sample = 0; sample < 5s / LoopMonitor::sample_interval; ++sample) {
      interval = batching.update_interval(
          utilization, static_cast<double>(thin_channel_count) / to_seconds(interval));
    }
    return interval;
  }

  Duration interval = 500us;
  BatchInterval batching{interval};
};

TEST_F(BatchIntervalTest, GrowsWithTheNumberOfThinChannelsAndShrinksAgain) {
  EXPECT_NEAR(to_milliseconds(run_iterations(3, 0.05)), 3, 0.8);
  EXPECT_EQ(run_iterations(30, 0.05), 8ms);
  EXPECT_EQ(run_iterations(0, 0.05), 500us);
}

TEST_F(BatchIntervalTest, GrowsWithUtilization) {
  EXPECT_EQ(run_iterations(0, 0.3), 1ms);
  EXPECT_EQ(run_iterations(0, 0.9), 2ms);
}

TEST_F(BatchIntervalTest, GrowsOnlyWhileTheThreadWaitsForACpu) {
  EXPECT_EQ(batching.update_interval(0.05, 0, 0.02), 500us);
  EXPECT_NEAR(to_milliseconds(batching.update_interval(0.08, 0, 0.05)), 4, 0.1);
  EXPECT_EQ(batching.update_interval(0.45, 0, 0.4), 8ms);
  EXPECT_EQ(batching.update_interval(0.05, 0, 0), 500us);
}

}  // namespace
}  // namespace zephyr
