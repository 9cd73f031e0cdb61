#include "directory/home_load_meter.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

constexpr StreamId stream{1};

TEST(HomeLoadMeterTest, ListsAgesOnlyWhileTheLogIsComplete) {
  HomeLoadMeter meter;
  meter.record_entry(stream, TimePoint{1s});
  for (size_t count = 1; count < HomeLoadMeter::max_logged_count; ++count) {
    meter.record_entry(StreamId{2}, TimePoint{2s});
  }
  EXPECT_THAT(meter.list_entry_ages(stream, TimePoint{5s}), testing::ElementsAre(4s));
  meter.record_entry(stream, TimePoint{2s});
  EXPECT_TRUE(meter.list_entry_ages(stream, TimePoint{5s}).empty());
  EXPECT_EQ(meter.get_peaks().at(stream), 2);
}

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
