#include "relay/batch_controller.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class BatchControllerTest : public testing::Test {
 protected:
  /// Returns the interval after 5 s in which each iteration flushes `thin_channel_count` channels.
  Duration run_iterations(uint64_t thin_channel_count, double utilization) {
    for (const TimePoint end = now + 5s; now < end;) {
      now += controller.get_interval();
      totals.busy_time += from_seconds(utilization * to_seconds(controller.get_interval()));
      totals.small_flush_count += thin_channel_count;
      controller.record_totals(totals, now);
    }
    return controller.get_interval();
  }

  TimePoint now;
  BatchController::Totals totals;
  BatchController controller{500us, now};
};

TEST_F(BatchControllerTest, GrowsWithTheNumberOfThinChannelsAndShrinksAgain) {
  EXPECT_NEAR(to_milliseconds(run_iterations(3, 0.05)), 3, 0.8);
  EXPECT_EQ(run_iterations(30, 0.05), 8ms);
  EXPECT_EQ(run_iterations(0, 0.05), 500us);
}

TEST_F(BatchControllerTest, GrowsWithUtilization) {
  EXPECT_EQ(run_iterations(0, 0.3), 1ms);
  EXPECT_EQ(run_iterations(0, 0.9), 2ms);
  EXPECT_NEAR(controller.get_mean_utilization(), 0.9, 0.02);
}

}  // namespace
}  // namespace zephyr
