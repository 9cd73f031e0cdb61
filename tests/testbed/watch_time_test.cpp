#include "testbed/load/watch_time.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(WatchTimeTest, InterpolatesThePublishedQuantiles) {
  EXPECT_EQ(compute_measured_watch_time(0), 500ms);
  EXPECT_NEAR(to_seconds(compute_measured_watch_time(0.5)), 6.2, 1e-3);
  EXPECT_NEAR(to_seconds(compute_measured_watch_time(1)), 6808, 1e-3);
  // The source also states that 36% of the views last under 3 s.
  EXPECT_NEAR(to_seconds(compute_measured_watch_time(0.36)), 3, 0.25);
}

}  // namespace
}  // namespace zephyr
