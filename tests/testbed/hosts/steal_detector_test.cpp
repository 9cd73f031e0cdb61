#include "testbed/hosts/steal_detector.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Samples every 20 ms for 3 s, with `steal_percent` during `range`.
std::vector<TimeRange> detect_steal_stalls(uint64_t steal_percent, TimeRange range) {
  StealDetector detector;
  ProcessorTicks ticks{.total = 9000, .steal = 8000};
  for (Duration time = 0s; time <= 3s; time += 20ms) {
    ticks.total += 100;
    ticks.steal += time > range.begin && time <= range.end ? steal_percent : 0;
    detector.add_sample(time, ticks);
  }
  return detector.get_stalls();
}

TEST(StealDetectorTest, ReportsShortPreemptionsThatTakeMostOfTheTime) {
  EXPECT_THAT(detect_steal_stalls(60, {1s, 2s}), ElementsAre(TimeRange{980ms, 2020ms}));
}

TEST(StealDetectorTest, IgnoresStealOfHalfTheTime) {
  EXPECT_THAT(detect_steal_stalls(50, {1s, 2s}), IsEmpty());
}

TEST(StealDetectorTest, IgnoresOneShortPreemptionAtTheStart) {
  EXPECT_THAT(detect_steal_stalls(100, {0s, 100ms}), IsEmpty());
}

}  // namespace
}  // namespace zephyr
