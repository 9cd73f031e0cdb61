#include "routing/shed_controller.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// Returns the highest level in 5 s, in which every fifth sample has `peak_utilization`.
double measure_max_level(double base_utilization, double peak_utilization) {
  ShedController controller;
  double max_level = 0;
  for (int index = 0; index < 50; ++index) {
    controller.record_utilization(index % 5 == 0 ? peak_utilization : base_utilization, {},
                                  TimePoint(1h + index * 100ms));
    max_level = std::max(max_level, controller.get_level());
  }
  return max_level;
}

TEST(ShedControllerTest, ShedsOnlyIfMeanLoadExceedsCapacity) {
  EXPECT_EQ(measure_max_level(0.85, 1.2), 0);
  EXPECT_GT(measure_max_level(0.95, 1.4), 0);
}

}  // namespace
}  // namespace zephyr
