#include "edge/write_group.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(WriteGroupTest, AdvancesSessionToPendingTimeButNeverDelaysIt) {
  WriteGroup group;
  EXPECT_EQ(group.join_group(TimePoint(100ms), 100ms, TimePoint(10ms)), TimePoint(100ms));
  EXPECT_EQ(group.join_group(TimePoint(150ms), 100ms, TimePoint(60ms)), TimePoint(100ms));
  EXPECT_EQ(group.join_group(TimePoint(80ms), 100ms, TimePoint(60ms)), TimePoint(80ms));
  EXPECT_EQ(group.join_group(TimePoint(205ms), 100ms, TimePoint(110ms)), TimePoint(205ms));
}

TEST(WriteGroupTest, SlowViewerDoesNotShortenIntervalOfOthers) {
  WriteGroup group;
  EXPECT_EQ(group.join_group(TimePoint(30ms), 30ms, TimePoint(10ms)), TimePoint(30ms));
  EXPECT_EQ(group.join_group(TimePoint(100ms), 100ms, TimePoint(10ms)), TimePoint(100ms));
  EXPECT_EQ(group.join_group(TimePoint(60ms), 30ms, TimePoint(40ms)), TimePoint(60ms));
  EXPECT_EQ(group.join_group(TimePoint(140ms), 100ms, TimePoint(50ms)), TimePoint(100ms));
}

}  // namespace
}  // namespace zephyr
