#include "edge/subscription.h"

#include <rapidcheck.h>

#include <numeric>

#include "edge/virtual_worker.h"
#include "known_issue.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(SubscriptionTest, StartsAtKeyframeWithoutReportingEarlierFrames) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 5);
  worker.deliver_frame(1, 6, keyframe);
  worker.deliver_frame(1, 7);
  EXPECT_THAT(viewer.events, ElementsAre("1:6", "1:7"));
}

TEST(SubscriptionTest, ReportsFramesPublishedDuringLateJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(4s);
  worker.deliver_frame(1, 9000);
  worker.deliver_frame(1, 9001, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown expired", "1:9000-9000 expired", "1:9001"));
}

TEST(SubscriptionTest, CountsNoFramesFromBeforeLateJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(4s);
  worker.deliver_gap(1, 120, 121, GapReason::expired);
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown expired", "1:121-121 expired"));
}

TEST(SubscriptionTest, OmitsGapBeforeFirstFrameOfTimelyJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(200ms);
  worker.deliver_gap(1, 668, 681, GapReason::expired);
  worker.deliver_frame(1, 682, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:682"));
}

TEST(SubscriptionTest, OmitsLossesBetweenTimelyJoinAndFirstKeyframe) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 33, keyframe, 480ms);
  worker.deliver_frame(1, 34);
  worker.advance_time(900ms);
  worker.deliver_gap(1, 35, 39, GapReason::expired);
  worker.deliver_frame(1, 40, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:40"));
}

TEST(SubscriptionTest, OmitsKeyframeThatIsEvictedBeforeFirstWrite) {
  VirtualWorker worker(20ms);
  const RecordingViewer& viewer = worker.add_viewer();
  worker.get_stream().append_frame(
      std::make_shared<Frame>(
          Frame{worker.name.get_id(), {1}, {2100}, worker.now - 476ms, keyframe}),
      worker.now);
  worker.deliver_frame(1, 2101);
  worker.deliver_frame(1, 2102, keyframe);
  worker.advance_time(20ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:2102"));
}

TEST(SubscriptionTest, ReportsLossDuringLongWaitForKeyframe) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 34);
  worker.advance_time(1300ms);
  worker.deliver_gap(1, 35, 39, GapReason::expired);
  EXPECT_THAT(viewer.events, ElementsAre("1:35-39 expired"));
}

TEST(SubscriptionTest, RequestsNoKeyframeForLostEndOfPreviousSession) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  worker.commands.clear();
  worker.deliver_frame(2, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:unknown failover", "2:0"));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);
}

TEST(SubscriptionTest, ResumeRequestsKeyframeBeforeStreamArrives) {
  VirtualWorker worker;
  worker.add_viewer({.resume_after = FramePosition{{1}, {5}}});
  EXPECT_EQ(worker.count_keyframe_requests(), 1);
}

TEST(SubscriptionTest, LongWaitForKeyframeIsNoLateJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 5);
  worker.advance_time(4s);
  worker.deliver_frame(1, 6, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:6"));
}

TEST(SubscriptionTest, FastStartSendsExpiredFramesAsDecodeOnly) {
  VirtualWorker worker;
  worker.add_viewer({.uses_fast_start = true});
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(1, 1);
  worker.advance_time(1s);
  worker.deliver_frame(1, 2);
  worker.commands.clear();
  const RecordingViewer& viewer = worker.add_viewer({.uses_fast_start = true});
  worker.deliver_frame(1, 3);
  EXPECT_THAT(viewer.events, ElementsAre("decode 0", "decode 1", "1:2", "1:3"));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);
  EXPECT_THAT(worker.add_viewer().events, IsEmpty());
}

TEST(SubscriptionTest, FastStartNeedsCompleteAndCurrentGroupOfPictures) {
  VirtualWorker worker;
  worker.add_viewer({.uses_fast_start = true});
  const auto expect_no_start = [&] {
    EXPECT_THAT(worker.add_viewer({.uses_fast_start = true}).events, IsEmpty());
  };
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  expect_no_start();
  worker.deliver_frame(1, 2);
  expect_no_start();
  worker.deliver_frame(1, 3, keyframe);
  worker.advance_time(1s);
  worker.deliver_frame(1, 4,
                       {.payload = SharedBytes(Bytes(GroupOfPictures::max_payload_bytes + 1))});
  expect_no_start();
}

TEST(SubscriptionTest, PrecedesNewSessionWithFetchedReferenceFrames) {
  VirtualWorker worker;
  const FramePosition position{{1}, {9}};
  const RecordingViewer& viewer =
      worker.add_viewer({.resume_after = position, .accepts_decode_only_frames = true});
  const RecordingViewer& other_viewer = worker.add_viewer({.resume_after = position});
  for (uint64_t generation = 2; generation <= 3; ++generation) {
    worker.advance_time(1s);
    worker.deliver_frame(generation, 2);
    EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), generation - 1);
    worker.get_stream().set_group_of_pictures(
        std::array{worker.make_frame(generation, 0, keyframe, 1s),
                   worker.make_frame(generation, 1, {.track = Track::audio}, 1s),
                   worker.make_frame(generation, 2)},
        worker.now);
    worker.deliver_frame(generation, 3);
  }
  EXPECT_THAT(viewer.events,
              ElementsAre("1:unknown failover", "2:0-2 failover", "decode 0", "decode 2", "2:3",
                          "2:unknown failover", "3:0-2 expired", "decode 0", "decode 2", "3:3"));
  EXPECT_THAT(other_viewer.events,
              ElementsAre("1:unknown failover", "2:0-2 failover", "2:3-3 failover",
                          "2:unknown failover", "3:0-2 failover", "3:3-3 failover"));
}

TEST(SubscriptionTest, SendsReferenceFramesToResumedViewerOnlyIfItLacksFirstKeyframe) {
  VirtualWorker worker;
  SubscriptionOptions options{.resume_after = FramePosition{{1}, {0}},
                              .accepts_decode_only_frames = true};
  const RecordingViewer& other_viewer = worker.add_viewer(options);
  options.lacks_first_keyframe = true;
  const RecordingViewer& viewer = worker.add_viewer(options);
  worker.get_stream().set_group_of_pictures(std::array{worker.make_frame(1, 0, keyframe, 1s)},
                                            worker.now);
  worker.deliver_frame(1, 1);
  EXPECT_THAT(viewer.events, ElementsAre("decode 0", "1:1"));
  EXPECT_THAT(other_viewer.events, ElementsAre("1:1"));
}

TEST(SubscriptionTest, SendsReferenceFramesToViewerThatStartsWithGap) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.accepts_decode_only_frames = true});
  worker.deliver_frame(1, 5);
  worker.advance_time(2s);
  worker.deliver_frame(1, 6, keyframe, 1s);
  worker.deliver_frame(1, 7);
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 1);
  worker.get_stream().set_group_of_pictures(
      std::array{worker.make_frame(1, 6, keyframe, 1s), worker.make_frame(1, 7)}, worker.now);
  worker.deliver_frame(1, 8);
  EXPECT_THAT(viewer.events,
              ElementsAre("1:6-6 expired", "1:7-7 expired", "decode 6", "decode 7", "1:8"));
}

TEST(SubscriptionTest, FetchesTheLostStartOfASessionWhileItsPublisherIsSilent) {
  for (const bool accepts_decode_only_frames : {false, true}) {
    VirtualWorker worker;
    worker.add_viewer({.accepts_decode_only_frames = accepts_decode_only_frames});
    worker.deliver_frame(1, 0, keyframe);
    worker.deliver_watermark(2, 3, SessionState::idle);
    EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), accepts_decode_only_frames ? 1 : 0);
  }
}

TEST(SubscriptionTest, ReportsUnknownGapBeforeReferenceFramesThatPrecedeTheFirstGap) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.accepts_decode_only_frames = true});
  worker.deliver_frame(1, 5);
  worker.advance_time(2s);
  worker.deliver_gap(1, 6, 7, GapReason::expired);
  worker.get_stream().set_group_of_pictures(
      std::array{worker.make_frame(1, 4, keyframe, 2s), worker.make_frame(1, 5),
                 worker.make_frame(1, 6), worker.make_frame(1, 7)},
      worker.now);
  worker.deliver_frame(1, 8);
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown expired", "1:6-7 expired", "decode 4",
                                         "decode 5", "decode 6", "decode 7", "1:8"));
}

TEST(SubscriptionTest, SendsNoReferenceFramesToViewerThatHasJoinedAtAudio) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.accepts_decode_only_frames = true});
  MediaFrame join_point{.track = Track::audio, .is_audio_join_point = true};
  join_point.configuration = std::make_shared<const CodecConfiguration>();
  worker.get_stream().set_group_of_pictures(std::array{worker.make_frame(1, 0, keyframe, 2s)},
                                            worker.now);
  worker.deliver_frame(1, 1, join_point);
  worker.deliver_frame(1, 2);
  worker.deliver_frame(1, 3, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:1", "1:2-2 expired", "1:3"));
}

TEST(SubscriptionTest, SendsReferenceFramesUpToNewestVideoFrame) {
  VirtualWorker worker;
  worker.add_viewer();
  worker.get_stream().set_group_of_pictures(std::array{worker.make_frame(2, 0, keyframe, 1s)},
                                            worker.now);
  worker.deliver_frame(2, 1, {}, 460ms);
  worker.deliver_frame(2, 2);
  const RecordingViewer& viewer = worker.add_viewer(
      {.resume_after = FramePosition{{1}, {9}}, .accepts_decode_only_frames = true});
  EXPECT_THAT(viewer.events,
              ElementsAre("1:unknown failover", "2:0-1 failover", "decode 0", "decode 1", "2:2"));
}

TEST(SubscriptionTest, ReleasesReferenceFramesAtNextKeyframe) {
  VirtualWorker worker;
  worker.add_viewer();
  const FramePtr frame = worker.make_frame(1, 0, keyframe, 1s);
  worker.get_stream().set_group_of_pictures(std::array{frame}, worker.now);
  worker.deliver_frame(1, 1, keyframe);
  EXPECT_EQ(frame.use_count(), 1);
  EXPECT_THAT(worker.get_stream().request_reference_frames(*worker.make_frame(1, 1), worker.now),
              IsEmpty());
}

TEST(SubscriptionTest, FetchesNoReferenceFramesForJoiningOrSlowViewer) {
  VirtualWorker worker;
  RecordingViewer& viewer = worker.add_viewer({.accepts_decode_only_frames = true});
  worker.deliver_frame(1, 5);
  worker.deliver_frame(1, 6, keyframe);
  viewer.is_blocked = true;
  worker.deliver_frame(2, 0, keyframe);
  worker.advance_time(1s);
  worker.deliver_frame(2, 1);
  viewer.unblock(worker.now);
  worker.deliver_frame(2, 2);
  EXPECT_EQ(viewer.frames.size(), 1);
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 0);
}

TEST(SubscriptionTest, JoinsAtRecentKeyframeAndOtherwiseRequestsOne) {
  VirtualWorker worker;
  worker.add_viewer();
  worker.advance_time(1s);
  worker.commands.clear();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(1, 1);
  worker.advance_time(400ms);
  EXPECT_THAT(worker.add_viewer().events, ElementsAre("1:0", "1:1"));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);

  worker.advance_time(70ms);
  EXPECT_THAT(worker.add_viewer().events, IsEmpty());
  EXPECT_THAT(worker.add_viewer().events, IsEmpty());
  EXPECT_EQ(worker.count_keyframe_requests(), 1);
}

TEST(SubscriptionTest, ReportsLateFrameAsGapAndContinues) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  worker.deliver_frame(1, 1, {}, 476ms);
  worker.deliver_frame(1, 2, {}, 475ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-1 expired", "1:2"));
  EXPECT_EQ(worker.count_keyframe_requests(), 2);
}

TEST(SubscriptionTest, ReportsCoreGapsAndSequenceHoles) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_gap(1, 1, 3, GapReason::overload);
  worker.deliver_frame(1, 6);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-3 overload", "1:4-5 expired", "1:6"));
}

TEST(SubscriptionTest, ReportsFramesSkippedAfterLossOfFirstKeyframe) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(2s);
  worker.deliver_gap(1, 0, 0, GapReason::expired);
  worker.deliver_frame(1, 1);
  worker.deliver_frame(1, 2, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0-0 expired", "1:1-1 expired", "1:2"));
}

TEST(SubscriptionTest, SlowViewerSkipsToKeyframeAndLeavesOthersAlone) {
  VirtualWorker worker;
  RecordingViewer& slow_viewer = worker.add_viewer();
  const RecordingViewer& other_viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  slow_viewer.is_blocked = true;
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    worker.advance_time(33ms);
    worker.deliver_frame(1, sequence);
  }
  slow_viewer.unblock(worker.now);
  worker.deliver_frame(1, 101, keyframe);
  EXPECT_THAT(slow_viewer.events, ElementsAre("1:0", "1:1-100 slow", "1:101"));
  EXPECT_EQ(other_viewer.frames.size(), 102);
  EXPECT_LE(worker.get_stream().get_end_index() - worker.get_stream().get_begin_index(), 16);
  EXPECT_EQ(worker.count_keyframe_requests(), 1);
}

TEST(SubscriptionTest, BriefCongestionLosesNothing) {
  VirtualWorker worker;
  RecordingViewer& viewer = worker.add_viewer();
  viewer.is_blocked = true;
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(1, 1);
  worker.advance_time(400ms);
  viewer.unblock(worker.now);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1"));
}

TEST(SubscriptionTest, ReportsEvictedTailOfEndedStream) {
  VirtualWorker worker;
  RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  viewer.is_blocked = true;
  worker.deliver_frame(1, 1);
  worker.deliver_frame(1, 2);
  worker.deliver_state(1, StreamState::ended, 3);
  worker.advance_time(5s);
  worker.table.evict_expired_entries(worker.now);
  viewer.unblock(worker.now);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-2 slow", "ended"));
}

void set_state_after_stop(VirtualWorker& worker, const Epoch& epoch, StreamState state) {
  worker.get_stream().set_state({.epoch = epoch, .state = state, .stop_generation = 2}, worker.now);
}

TEST(SubscriptionTest, ReportsStopWhoseEpochTheNextBroadcastHasReplaced) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  set_state_after_stop(worker, {3}, StreamState::live);
  const RecordingViewer& new_viewer = worker.add_viewer();
  worker.deliver_frame(3, 0, keyframe);
  EXPECT_THAT(viewer.events,
              ElementsAre("1:0", "1:unknown failover", "stopped", "not ended", "3:0"));
  EXPECT_THAT(new_viewer.events, ElementsAre("not ended", "3:0"));
}

TEST(SubscriptionTest, ReportsStopOnceBeforeTheFramesOfTheSameWrite) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  set_state_after_stop(worker, {2, stop_start_nonce}, StreamState::ended);
  worker.deliver_frame(3, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:unknown failover", "stopped", "3:0"));
}

TEST(SubscriptionTest, RepeatsTheCurrentStateAfterAStopThatArrivesLast) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(3, 0, keyframe);
  worker.deliver_state(3, StreamState::live);
  set_state_after_stop(worker, {3}, StreamState::live);
  worker.deliver_frame(3, 1);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:unknown failover", "3:0", "not ended", "3:1",
                                         "stopped", "not ended"));
}

TEST(SubscriptionTest, DeliversLastFramesThatTheEndedStateOvertakes) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_state(1, StreamState::ended, 2);
  worker.advance_time(400ms);
  worker.deliver_frame(1, 1, {}, 450ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1", "ended"));
}

TEST(SubscriptionTest, ReportsMissingLastFramesOnlyToViewersThatHaveStarted) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(10s);
  const RecordingViewer& new_viewer = worker.add_viewer();
  worker.deliver_state(1, StreamState::ended, 9);
  worker.advance_time(frame_deadline);
  const RecordingViewer& resumed_viewer = worker.add_viewer({.resume_after = {{{1}, {5}}}});
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:1-8 expired", "ended"));
  EXPECT_THAT(new_viewer.events, ElementsAre("ended"));
  EXPECT_THAT(resumed_viewer.events, ElementsAre("1:6-8 failover", "ended"));
}

TEST(SubscriptionTest, ReportsABroadcastThatIsLostUpToItsEndBeforeTheFirstFrame) {
  for (const bool has_stream_arrived : {false, true}) {
    VirtualWorker worker;
    const RecordingViewer& viewer = worker.add_viewer();
    const RecordingViewer& fast_viewer = worker.add_viewer({.uses_fast_start = true});
    if (has_stream_arrived) {
      worker.deliver_frame(1, 5);
    }
    worker.advance_time(5s);
    worker.deliver_state(1, StreamState::ended, 100);
    worker.advance_time(frame_deadline);
    EXPECT_THAT(viewer.events, ElementsAre("1:unknown expired", "ended"));
    EXPECT_EQ(fast_viewer.events, viewer.events);
    worker.deliver_frame(2, 0, keyframe);
    EXPECT_THAT(viewer.events, ElementsAre("1:unknown expired", "ended", "2:0"));
  }
}

TEST(SubscriptionTest, ReportsABroadcastThatHasEndedUnseenWithAnUnknownEnd) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(5s);
  const RecordingViewer& new_viewer = worker.add_viewer();
  worker.deliver_state(1, StreamState::ended);
  worker.deliver_state(1, StreamState::ended, 100);
  worker.advance_time(2s);
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown expired", "ended"));
  EXPECT_THAT(new_viewer.events, ElementsAre("ended"));
}

TEST(SubscriptionTest, ReportsNothingOfASessionAfterItsUnknownEnd) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(12s);
  worker.deliver_state(1, StreamState::ended);
  worker.deliver_gap(1, 1, 500, GapReason::expired);
  worker.deliver_watermark(1, 800, SessionState::closed);
  worker.deliver_frame(2, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:unknown failover", "ended", "2:0"));
}

TEST(SubscriptionTest, ReportsABroadcastThatIsMissedBetweenTwoOthers) {
  for (const bool has_seen_start : {false, true}) {
    VirtualWorker worker;
    const RecordingViewer& viewer = worker.add_viewer();
    worker.deliver_frame(1, 0, keyframe);
    worker.deliver_state(1, StreamState::ended, 1);
    std::vector<std::string> expected_events{"1:0", "ended"};
    if (has_seen_start) {
      worker.deliver_state(2, StreamState::live);
      expected_events.emplace_back("not ended");
    }
    worker.advance_time(5s);
    worker.deliver_frame(3, 0, keyframe);
    worker.deliver_frame(3, 1);
    expected_events.insert(expected_events.end(), {"3:unknown expired", "3:0", "3:1"});
    EXPECT_EQ(viewer.events, expected_events);
  }
}

TEST(SubscriptionTest, ReportsABroadcastThatIsMissedBeforeTheFirstFrame) {
  for (const bool uses_fast_start : {false, true}) {
    for (const bool has_earlier_broadcast : {false, true}) {
      VirtualWorker worker;
      const RecordingViewer& viewer = worker.add_viewer({.uses_fast_start = uses_fast_start});
      if (has_earlier_broadcast) {
        worker.deliver_state(1, StreamState::ended, 50);
        worker.advance_time(1s);
      } else {
        worker.get_stream().set_state({.is_current = false}, worker.now);
      }
      worker.advance_time(5s);
      const auto event_count = std::ssize(viewer.events);
      worker.deliver_frame(3, 0, keyframe);
      EXPECT_THAT(std::span(viewer.events).subspan(event_count),
                  ElementsAre("3:unknown expired", "3:0"));
    }
  }
}

TEST(SubscriptionTest, ReportsABroadcastThatIsMissedBeforeAStop) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_state(1, StreamState::ended, 1);
  worker.get_stream().set_state(
      {.epoch = {3, stop_start_nonce}, .state = StreamState::ended, .stop_generation = 3},
      worker.now);
  worker.deliver_frame(4, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "ended", "3:unknown expired", "stopped", "4:0"));
}

TEST(SubscriptionTest, ReportsALaterBroadcastOfWhichOnlyAnUnknownEndArrives) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_state(1, StreamState::ended, 1);
  worker.deliver_state(2, StreamState::ended);
  worker.deliver_frame(3, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "ended", "2:unknown expired", "ended", "3:0"));
}

TEST(SubscriptionTest, ReportsNoBroadcastFromBeforeTheJoinOrDuringAPrefetch) {
  VirtualWorker worker;
  const RecordingViewer& early_viewer = worker.add_viewer();
  const RecordingViewer& prefetcher = worker.add_viewer({.prefetch = PrefetchMode::edge});
  worker.advance_time(5s);
  worker.deliver_state(70, StreamState::live);
  worker.deliver_frame(70, 0, keyframe);
  worker.advance_time(1s);
  worker.deliver_state(75, StreamState::live);
  prefetcher.subscription->try_end_prefetch(worker.now);
  worker.deliver_frame(75, 0, keyframe);
  EXPECT_THAT(std::span(early_viewer.events).first(2), ElementsAre("not ended", "70:0"));
  EXPECT_THAT(prefetcher.events, ElementsAre("not ended", "not ended", "75:0"));
}

TEST(SubscriptionTest, ReportsNoGapOfACompleteBroadcastAfterItsEnd) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_state(1, StreamState::ended, 1);
  worker.advance_time(5s);
  worker.deliver_state(2, StreamState::ended, 9);
  worker.advance_time(1s);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "ended", "2:0-8 expired", "ended"));
}

TEST(SubscriptionTest, ReportsNoLossOfASessionThatWasSilentSinceTheJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_watermark(1, 100, SessionState::idle, 3s);
  worker.advance_time(5s);
  worker.deliver_state(1, StreamState::ended, 100);
  worker.advance_time(frame_deadline);
  EXPECT_THAT(viewer.events, ElementsAre("ended"));
}

TEST(SubscriptionTest, EarlyViewerGetsAShortBroadcastThatItsEndHasOvertaken) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.advance_time(5s);
  worker.deliver_state(1, StreamState::ended, 1);
  worker.deliver_frame(1, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "ended"));
}

TEST(SubscriptionTest, ReportsMissingLastFramesBeforeTheNextSession) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.resume_after = {{{1}, {5}}}});
  worker.deliver_state(1, StreamState::live);
  worker.deliver_state(1, StreamState::live, 9);
  worker.deliver_state(2, StreamState::live);
  worker.deliver_frame(2, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("not ended", "1:6-8 failover", "2:0", "not ended"));
}

TEST(SubscriptionTest, FollowsNewSessionFromItsKeyframeAndIgnoresOldOne) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(2, 0);
  worker.deliver_frame(2, 1, keyframe);
  worker.deliver_frame(1, 1, keyframe);
  worker.deliver_frame(2, 1, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:unknown failover", "2:0-0 expired", "2:1"));
}

TEST(SubscriptionTest, ResumesAudioOfNewSessionWhoseFirstKeyframeIsLost) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(2, 1, {.track = Track::audio});
  worker.deliver_frame(
      2, 2, {.track = Track::audio, .configuration = std::make_shared<CodecConfiguration>()});
  worker.deliver_frame(2, 3);
  worker.deliver_frame(2, 4, {.track = Track::audio});
  worker.deliver_frame(2, 5, keyframe);
  worker.deliver_frame(2, 6);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:unknown failover", "2:0-1 expired", "2:2",
                                         "2:3-3 expired", "2:4", "2:5", "2:6"));
}

TEST(SubscriptionTest, RebasesBothTracksOfNewSessionByOneOffset) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, {.is_keyframe = true, .decode_time = 9000ms});
  worker.advance_time(700ms);
  worker.deliver_frame(2, 0, {.is_keyframe = true, .decode_time = 20ms});
  worker.deliver_frame(2, 1, {.track = Track::audio, .decode_time = 5ms});
  ASSERT_EQ(viewer.frames.size(), 3);
  EXPECT_EQ(viewer.frames[0].continuous_decode_time, 9000ms);
  EXPECT_EQ(viewer.frames[1].continuous_decode_time, 9700ms);
  EXPECT_EQ(viewer.frames[2].continuous_decode_time, 9685ms);
}

TEST(SubscriptionTest, ResumesWithoutDuplicatesOrKeyframe) {
  VirtualWorker worker;
  worker.add_viewer();
  for (uint64_t sequence = 10; sequence <= 12; ++sequence) {
    worker.deliver_frame(2, sequence);
  }
  EXPECT_THAT(worker.add_viewer({FramePosition{{2}, {10}}}).events, ElementsAre("2:11", "2:12"));
  EXPECT_THAT(worker.add_viewer({FramePosition{{2}, {6}}}).events,
              ElementsAre("2:7-9 failover", "2:10", "2:11", "2:12"));
  EXPECT_THAT(worker.add_viewer({FramePosition{{3}, {0}}}).events, IsEmpty());
}

TEST(SubscriptionTest, CoversEverySequenceOnceUnderRandomLossAndCongestion) {
  EXPECT_TRUE(rc::check([] {
    VirtualWorker worker(Duration(*rc::gen::inRange(0, 200'000)));
    RecordingViewer& viewer = worker.add_viewer();
    worker.deliver_frame(1, 0, keyframe);
    uint64_t sequence = 1;
    for (const int action : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 8))) {
      worker.advance_time(Duration(*rc::gen::inRange(0, 300'000)));
      if (action == 0) {
        viewer.is_blocked = true;
      } else if (action == 1) {
        viewer.unblock(worker.now);
      } else if (action == 2) {
        worker.deliver_gap(1, sequence, sequence + 1, GapReason::expired);
        sequence += 2;
      } else {
        worker.deliver_frame(1, sequence++, {.is_keyframe = action == 3},
                             Duration(*rc::gen::inRange(0, 600'000)));
      }
    }
    viewer.unblock(worker.now);
    // The positions of frames that are evicted before the viewer's first write are unknown.
    const uint64_t first =
        viewer.events.front().starts_with("1:unknown") ? viewer.covered_sequences.at(0) : 0;
    std::vector<uint64_t> expected(sequence - first);
    std::iota(expected.begin(), expected.end(), first);
    RC_ASSERT(viewer.covered_sequences == expected);
  }));
}

TEST(SubscriptionTest, ReportsUnknownGapBetweenSessionsOfOneBroadcast) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer();
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_watermark(1, 1, SessionState::closed);
  const Epoch next_attempt{.generation = 1, .attempt = 1};
  worker.get_stream().append_frame(
      std::make_shared<Frame>(Frame{worker.name.get_id(), next_attempt, {}, worker.now, keyframe}),
      worker.now);
  worker.advance_time(100ms);
  EXPECT_THAT(viewer.events, ElementsAre("1:0", "1:unknown failover", "1:0"));
}

}  // namespace
}  // namespace zephyr
