#include "testbed/checker/home_load.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(SiteHomeLoadTest, AddsOnlyEntriesThatCanShareAWindow) {
  const NodeHomeLoad first{.peak_count = 3, .arrival_times = {0s, 100ms, 200ms}};
  NodeHomeLoad second{.peak_count = 2, .arrival_times = {2050ms, 2060ms}};
  EXPECT_EQ(compute_site_home_load({first, second}), 4);
  second.time_error = 100ms;
  EXPECT_EQ(compute_site_home_load({first, second}), 5);
  EXPECT_EQ(compute_site_home_load({first, {.peak_count = 7}}), 10);
  EXPECT_EQ(compute_site_home_load({first, {.site = SiteId{1}, .peak_count = 7}}), 7);
}

}  // namespace
}  // namespace zephyr
