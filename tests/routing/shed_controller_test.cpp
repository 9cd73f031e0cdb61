#include "routing/shed_controller.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// Returns the highest level in 5 s, in which every fifth sample has `peak_utilization`.
double measure_max_level(double base_utilization, double peak_utilization) {
  const RouterConfig config;
  ShedController controller(config);
  double max_level = 0;
  for (int index = 0; index < 50; ++index) {
    controller.record_demand({index % 5 == 0 ? peak_utilization : base_utilization, 0.8}, {},
                             TimePoint(1h + index * 100ms));
    max_level = std::max(max_level, controller.get_level());
  }
  return max_level;
}

TEST(ShedControllerTest, ShedsOnlyIfMeanLoadExceedsCapacity) {
  EXPECT_EQ(measure_max_level(0.85, 1.2), 0);
  EXPECT_GT(measure_max_level(0.95, 1.4), 0);
}

TEST(ShedControllerTest, FirstStepShedsTheExcessWhateverTheAudiences) {
  const RouterConfig config;
  for (const uint32_t audience : {1, 3, 1000}) {
    PriorityHistogram histogram;
    std::vector<double> priorities;
    for (uint64_t index = 0; index < 2000; ++index) {
      priorities.push_back(compute_shed_priority(StreamId{index}, audience << (index % 2 * 4)));
      histogram.add_load(priorities.back(), 1e6);
    }
    ShedController controller(config);
    for (TimePoint now{1h}; controller.get_level() == 0; now += 50ms) {
      controller.record_demand({.demand_ratio = 2, .target_ratio = 0.8}, histogram, now);
    }
    // The priorities of 3 viewers fill two buckets unevenly.
    EXPECT_NEAR(
        std::ranges::count_if(priorities,
                              [&](double priority) { return priority >= controller.get_level(); }),
        800, audience == 3 ? 160 : 60)
        << audience;
  }
}

}  // namespace
}  // namespace zephyr
