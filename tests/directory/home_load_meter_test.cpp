#include "directory/home_load_meter.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

constexpr StreamId stream{1};

TEST(HomeLoadMeterTest, ListsAgesOnlyWhileTheLogIsComplete) {
  HomeLoadMeter meter(/*logs_arrivals=*/true);
  meter.record_entry(stream, TimePoint{1s});
  for (size_t count = 1; count < HomeLoadMeter::max_logged_count; ++count) {
    meter.record_entry(StreamId{2}, TimePoint{2s});
  }
  EXPECT_THAT(meter.list_entry_ages(stream, TimePoint{5s}), testing::ElementsAre(4s));
  meter.record_entry(stream, TimePoint{2s});
  EXPECT_TRUE(meter.list_entry_ages(stream, TimePoint{5s}).empty());
  EXPECT_EQ(meter.get_peaks().at(stream), 2);
  meter.record_entry(stream, TimePoint{3s});
  EXPECT_TRUE(meter.list_entry_ages(stream, TimePoint{5s}).empty());
}

TEST(HomeLoadMeterTest, KeepsOnlyPeaksIfTheLogIsDisabled) {
  HomeLoadMeter meter(/*logs_arrivals=*/false);
  meter.record_entry(stream, TimePoint{1s});
  EXPECT_TRUE(meter.list_entry_ages(stream, TimePoint{5s}).empty());
  EXPECT_EQ(meter.get_peaks().at(stream), 1);
}

}  // namespace
}  // namespace zephyr
