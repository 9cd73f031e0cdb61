#include "base/wall_clock_mapping.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr Duration offset = 1'800'000'000s;

TEST(WallClockMappingTest, DatesReadingsOnBothSidesOfAStep) {
  for (const Duration step : {60'000ms, 500ms, -500ms, -60'000ms}) {
    WallClockMapping mapping(offset);
    // The step is at 100 s, while the process is paused for 200 ms.
    const Duration now = 100'100ms;
    mapping.record_offset(offset + step, now);
    EXPECT_EQ(mapping.convert_reading(99'900ms + offset, now), 99'900ms) << step.count();
    EXPECT_EQ(mapping.convert_reading(100'050ms + offset + step, now), 100'050ms) << step.count();

    mapping.record_offset(offset + step, 110s);
    EXPECT_EQ(mapping.convert_reading(107s + offset + step, 110s), 107s) << step.count();
  }
}

TEST(WallClockMappingTest, KeepsTheAgeOfAnOldReadingAndReturnsNoFutureTime) {
  WallClockMapping mapping(offset);
  mapping.record_offset(offset, 100s);
  EXPECT_EQ(mapping.convert_reading(40s + offset, 100s), 40s);
  EXPECT_EQ(mapping.convert_reading(101s + offset, 100s), 100s);
}

}  // namespace
}  // namespace zephyr
