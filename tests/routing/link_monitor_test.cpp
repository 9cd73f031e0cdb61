#include "routing/link_monitor.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(LinkMonitorTest, ShedsOnlyWhileTheLoadExceedsTheCapacity) {
  constexpr double capacity_bps = 1e9;
  const RouterConfig config;
  const PriorityHistogram histogram;
  LinkMonitor monitor(config, histogram);
  TimePoint now{1h};
  const auto run_load = [&](double load_ratio, Duration duration) {
    float level = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 50ms) {
      level = monitor
                  .update_link({.is_up = true, .load_bps = load_ratio * capacity_bps}, capacity_bps,
                               now)
                  .shed_level;
    }
    return level;
  };
  const float level = run_load(1.5, 1200ms);
  ASSERT_GT(level, 0);
  // The channels shed their backlog themselves.
  EXPECT_NEAR(run_load(0.9, 2s), level, 0.05);
  EXPECT_EQ(run_load(0.1, 3s), 0);
}

}  // namespace
}  // namespace zephyr
