#include "testbed/checker/violation_timeline.h"

#include <gmock/gmock.h>

#include "testbed/history_fixture.h"

namespace zephyr {
namespace {

using ViolationTimelineTest = HistoryFixture;

TEST_F(ViolationTimelineTest, ListsConnectionsAndFramesAroundStall) {
  deliver_frames_with_gap(50, 80);
  const std::vector<Violation> stalls = run_checker().get_violations(Promise::stall).get_earliest();
  ASSERT_EQ(stalls.size(), 1);
  EXPECT_THAT(ViolationTimelines(make_scenario(), history, stalls).list_events(stalls[0]),
              testing::ElementsAre(
                  "0.000 publisher connects to sin/0", "0.000 sin/0 accepts attempt 0",
                  "0.000 viewer subscribes at fra/0", "2.060 frame 49 of attempt 0, 100 ms old",
                  "2.460 stream is overdue", "3.300 gap 50 to 79 of attempt 0, expired",
                  "3.300 frame 80 of attempt 0, 100 ms old", "11.000 viewer leaves"));
}

TEST(ViolationListTest, CountsEachSecondAndKeepsExamplesOfDifferentStreams) {
  ViolationList first;
  ViolationList second;
  for (StreamIndex index = 0; index < 2000; ++index) {
    first.add_violation({.time = 1s + Duration(index), .stream = index % 20});
    second.add_violation({.time = 1900ms + index * 100us, .stream = 0});
  }
  first.merge_list(second);
  EXPECT_EQ(first.get_count(), 4000);
  EXPECT_EQ(first.get_samples().at(1).count, 3000);
  EXPECT_EQ(first.get_samples().at(1).examples.size(), ViolationSample::max_example_count);
  ASSERT_EQ(first.get_samples().at(2).examples.size(), 1);
  EXPECT_EQ(first.get_samples().at(2).examples.begin()->second.time, 2s);
}

}  // namespace
}  // namespace zephyr
