// What a viewer is told while it gets no frames.

#include "edge/virtual_worker.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FlowMonitorTest : public testing::Test {
 protected:
  void start_session() {
    worker.deliver_state(1, StreamState::live);
    worker.deliver_frame(1, 0, keyframe);
    worker.advance_time(100ms);
    viewer.events.clear();
  }

  /// Sends the watermarks of a publisher whose frame `end - 1` was ingested just now.
  void stay_silent(Duration duration, uint64_t end = 1) {
    for (Duration silence = 100ms; silence <= duration; silence += 100ms) {
      worker.advance_time(100ms);
      worker.deliver_watermark(1, end, SessionState::idle, silence);
    }
  }

  /// Reports must not wait for the write delay.
  VirtualWorker worker{100ms};
  RecordingViewer& viewer = worker.add_viewer();
};

TEST_F(FlowMonitorTest, ReportsOverdueFramesAtTheDeadlineWithoutALaterPacket) {
  start_session();
  worker.advance_time(370ms);
  EXPECT_THAT(viewer.flow_states, IsEmpty());
  worker.advance_time(30ms);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::overdue));
  worker.advance_time(10s);
  worker.deliver_gap(1, 1, 299, GapReason::expired);
  worker.deliver_frame(1, 300);
  worker.advance_time(frame_deadline);
  EXPECT_THAT(viewer.events, ElementsAre("1:1-299 expired", "1:300"));
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::overdue, FlowState::overdue));
}

TEST_F(FlowMonitorTest, CountsAStreamAsOverdueUntilAFrameArrives) {
  start_session();
  EXPECT_EQ(worker.statistics.overdue_streams.get(), 0);
  worker.advance_time(10s);
  EXPECT_EQ(worker.statistics.overdue_streams.get(), 1);
  worker.deliver_gap(1, 1, 299, GapReason::expired);
  worker.deliver_frame(1, 300);
  EXPECT_EQ(worker.statistics.overdue_streams.get(), 0);
}

TEST_F(FlowMonitorTest, SilentPublisherIsIdleUntilItsWatermarksStop) {
  start_session();
  stay_silent(10s);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::idle));
  worker.advance_time(frame_deadline);
  stay_silent(1s);
  EXPECT_THAT(viewer.flow_states,
              ElementsAre(FlowState::idle, FlowState::overdue, FlowState::idle));
  EXPECT_THAT(viewer.events, IsEmpty());
}

TEST_F(FlowMonitorTest, StreamOfUnknownStateIsNotIdle) {
  worker.get_stream().set_state({.stream = worker.name.get_id(), .is_current = false}, worker.now);
  worker.advance_time(2s);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::overdue));
  worker.deliver_state(0, StreamState::unknown);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::overdue, FlowState::idle));
}

TEST_F(FlowMonitorTest, JoinDuringSilenceIsNotLate) {
  stay_silent(5s, 900);
  worker.deliver_frame(1, 900, keyframe);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:900"));
}

TEST_F(FlowMonitorTest, TellsAResumedViewerWhatItLacksOfASilentSession) {
  stay_silent(1s, 9);
  EXPECT_THAT(worker.add_viewer({.resume_after = {{{1}, {5}}}}).events,
              ElementsAre("1:6-8 failover"));
}

TEST_F(FlowMonitorTest, AbsentStreamIsOverdueOnlyForAResumedViewer) {
  const RecordingViewer& resumed_viewer = worker.add_viewer({.resume_after = {{{1}, {5}}}});
  worker.advance_time(10s);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::idle));
  EXPECT_THAT(resumed_viewer.flow_states, ElementsAre(FlowState::overdue));
}

TEST_F(FlowMonitorTest, LiveStreamThatNeverArrivesIsOverdue) {
  worker.advance_time(10s);
  worker.deliver_state(1, StreamState::live);
  worker.advance_time(frame_deadline);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::idle, FlowState::overdue));
}

TEST_F(FlowMonitorTest, ClosedSessionIsIdleAndLosesNothing) {
  start_session();
  worker.deliver_watermark(1, 1, SessionState::closed);
  worker.advance_time(10s);
  worker.deliver_frame(2, 0, keyframe);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::idle));
  EXPECT_THAT(viewer.events, ElementsAre("2:0"));
}

TEST_F(FlowMonitorTest, LastFramesThatTheRecordNamesAreOverdueUntilTheirGap) {
  start_session();
  worker.deliver_state(1, StreamState::ended, 3);
  worker.advance_time(10s);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::overdue, FlowState::idle));
  EXPECT_THAT(viewer.events, ElementsAre("1:1-2 expired", "ended"));
}

TEST_F(FlowMonitorTest, PromptRepublishLosesNothing) {
  start_session();
  worker.deliver_watermark(1, 1, SessionState::closed);
  worker.deliver_frame(2, 0, keyframe);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.events, ElementsAre("2:0"));
}

TEST_F(FlowMonitorTest, InterruptedSessionEndsWithItsKnownFramesAndAnUnknownGap) {
  start_session();
  worker.deliver_watermark(1, 3, SessionState::interrupted);
  worker.deliver_frame(2, 0, keyframe);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:1-2 expired", "1:unknown failover", "2:0"));
}

TEST_F(FlowMonitorTest, LostConnectionIsIdleAndEndsWithOneUnknownGap) {
  start_session();
  worker.deliver_watermark(1, 1, SessionState::interrupted);
  worker.deliver_state(1, StreamState::live, 1);
  worker.advance_time(10s);
  worker.deliver_state(1, StreamState::ended, 1);
  worker.advance_time(100ms);
  worker.deliver_frame(2, 0, keyframe);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::idle));
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown failover", "ended", "2:0"));
}

TEST_F(FlowMonitorTest, ReportsAnInterruptionWhoseWatermarksAreAllLost) {
  start_session();
  worker.advance_time(10s);
  worker.deliver_state(1, StreamState::ended, 1, /*is_interrupted=*/true);
  worker.advance_time(1s);
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown failover", "ended"));
}

TEST_F(FlowMonitorTest, SessionOfAStalledIngestNodeEndsWithAnUnknownGap) {
  start_session();
  worker.advance_time(1s);
  worker.deliver_watermark(1, 1, SessionState::interrupted);
  worker.deliver_frame(2, 0, keyframe);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown failover", "2:0"));
}

TEST_F(FlowMonitorTest, SessionOfADeadIngestNodeEndsWithOneUnknownGap) {
  start_session();
  worker.advance_time(15s);
  worker.deliver_state(1, StreamState::ended);
  worker.advance_time(1s);
  worker.deliver_frame(2, 0, keyframe);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown failover", "ended", "2:0"));
  EXPECT_THAT(viewer.flow_states, ElementsAre(FlowState::overdue, FlowState::idle));
}

}  // namespace
}  // namespace zephyr
