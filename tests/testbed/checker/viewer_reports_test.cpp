#include <gmock/gmock.h>

#include "testbed/history_fixture.h"

namespace zephyr {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::IsEmpty;

constexpr std::string_view partition_events = R"(
    {at_s = 4, type = "partition", sides = [["sin", "dxb"], ["fra"]]},
    {at_s = 6, type = "heal", sides = [["sin", "dxb"], ["fra"]]})";

class ViewerReportsTest : public HistoryFixture {
 protected:
  void record_gap(uint64_t first, uint64_t last, Duration time) {
    get_log().record_gap({.epoch = history.sessions[0].epoch, .first = {first}, .last = {last}},
                         time);
  }

  void record_unknown_gap(Duration time) {
    get_log().record_unknown_gap({.epoch = history.sessions[0].epoch}, time);
  }

  void record_overdue_state(Duration time) {
    get_log().record_flow_state(FlowState::overdue, time);
  }

  uint64_t count_unreported_frames(std::string_view events = "") {
    return run_checker(events).unreported_frame_count;
  }
};

TEST_F(ViewerReportsTest, RejectsAGapThatNamesAnUnsentFrame) {
  deliver_frames(0, frame_count - 1);
  record_gap(frame_count - 1, frame_count, 10s);
  EXPECT_THAT(list_violations(run_checker()),
              Contains(ContainsRegex("^order: .* sent only 250 frames")));
}

TEST_F(ViewerReportsTest, RejectsAGapOfAnUnknownSession) {
  deliver_frames(0);
  get_log().record_gap({.epoch = {.generation = 9}}, 10100ms);
  EXPECT_THAT(list_violations(run_checker()),
              Contains(ContainsRegex("^order: .* sent only 0 frames")));
}

TEST_F(ViewerReportsTest, RejectsALateGapEvenWithoutAHealthyPath) {
  deliver_frames(0, 100);
  record_gap(100, 149, 6100ms);
  deliver_frames(150);
  EXPECT_THAT(
      list_violations(run_checker(partition_events)),
      testing::ElementsAre(ContainsRegex("^deadline: frames 100 to 133 .* nor reported in time")));
}

TEST_F(ViewerReportsTest, AcceptsALateGapAfterATimelyOverdueState) {
  deliver_frames_with_gap(100, 150);
  EXPECT_THAT(list_violations(run_checker(partition_events)), IsEmpty());
}

TEST_F(ViewerReportsTest, NothingButAGapCoversAHoleWithinASession) {
  deliver_frames(0, 100);
  record_overdue_state(4460ms);
  record_unknown_gap(6s);
  deliver_frames(150);
  EXPECT_EQ(count_unreported_frames(), 50);
}

TEST_F(ViewerReportsTest, OverdueStateCoversTheFramesUntilTheViewerLeaves) {
  deliver_frames(0, 200);
  record_overdue_state(8460ms);
  const Findings findings = run_checker();
  EXPECT_EQ(findings.unreported_frame_count, 0);
  EXPECT_EQ(findings.frames.expected - findings.frames.on_time, 50);
  get_log().record_flow_state(FlowState::idle, 9s);
  EXPECT_EQ(count_unreported_frames(), 50);
}

TEST_F(ViewerReportsTest, LateOverdueStateCoversOnlyRecentFrames) {
  deliver_frames(0, 200);
  record_overdue_state(9150ms);
  EXPECT_EQ(count_unreported_frames(), 10);
}

TEST_F(ViewerReportsTest, UnknownGapEndsOnlyASessionThatIsOver) {
  deliver_frames(0, 240);
  record_unknown_gap(9800ms);
  EXPECT_EQ(count_unreported_frames(), 10);
  record_unknown_gap(10100ms);
  EXPECT_EQ(count_unreported_frames(), 0);
}

TEST_F(ViewerReportsTest, UnknownGapCoversOnlyTheFramesBeforeALateJoin) {
  record_overdue_state(1s);
  record_unknown_gap(3100ms);
  deliver_frames(75, 100);
  deliver_frames(101);
  EXPECT_EQ(count_unreported_frames(), 1);
}

}  // namespace
}  // namespace zephyr
