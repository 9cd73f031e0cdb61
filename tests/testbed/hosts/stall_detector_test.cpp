#include "testbed/hosts/stall_detector.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::ElementsAre;

TEST(StallDetectorTest, ListsLongIntervalsAndTheStallInProgress) {
  StallDetector detector(0s);
  for (const Duration time : {20ms, 140ms, 500ms, 520ms}) {
    detector.record_heartbeat(time);
  }
  EXPECT_THAT(detector.list_stalls(530ms), ElementsAre(TimeRange{140ms, 500ms}));
  EXPECT_THAT(detector.list_stalls(1s), ElementsAre(TimeRange{140ms, 500ms}, TimeRange{520ms, 1s}));
}

TEST(RunQueueDetectorTest, ListsIterationsThatWaitedButNotThoseThatWorked) {
  RunQueueDetector detector;
  detector.record_iteration(1s, 500ms);
  detector.record_iteration(2s, 600ms);
  detector.record_iteration(2200ms, 750ms);
  detector.record_iteration(2202ms, 750ms);
  EXPECT_THAT(detector.get_stalls(), ElementsAre(TimeRange{2s, 2200ms}));
}

TEST(StallDetectorTest, MergesOverlappingRangesWithinTheWindow) {
  EXPECT_THAT(merge_time_ranges({{3s, 4s}, {-2s, -1s}, {2s, 5s}, {-1s, 1s}, {8s, 12s}}, {0s, 10s}),
              ElementsAre(TimeRange{0s, 1s}, TimeRange{2s, 5s}, TimeRange{8s, 10s}));
}

}  // namespace
}  // namespace zephyr
