#include "edge/simulated_downlink.h"
#include "forwarding/reference_frame_fetch.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// From `join_time` to the arrival of the viewer's first picture.
Duration measure_join(const ShapedViewer& viewer, TimePoint join_time) {
  const auto picture = std::ranges::find_if(viewer.arrivals, [](const auto& arrival) {
    return arrival.entry.frame->media.track == Track::video;
  });
  return picture == viewer.arrivals.end()
             ? Duration::max()
             : picture->entry.frame->ingest_time + picture->age - join_time;
}

TEST(FastStartTest, DelaysNoOtherStreamOfItsConnection) {
  for (const auto delay : {1800ms, 1000ms, 400ms, 80ms}) {
    SCOPED_TRACE(delay.count());
    SimulatedBroadcast broadcast;
    ShapedViewer& viewer = broadcast.add_viewer(8, {.uses_fast_start = true});
    broadcast.run_for(6s + delay);
    const SecondChannel second(viewer, broadcast.worker, {.uses_fast_start = true});
    broadcast.run_for(800ms);
    // The next keyframe is over 1 s away, so only the current group can have given a picture.
    EXPECT_TRUE(second.picture_count > 0 || delay >= 1s);
    broadcast.run_for(3200ms);
    // After 80 ms the keyframe is still in time, and needs no decode-only frames.
    EXPECT_TRUE(second.decode_only_count > 0 || delay != 400ms);
    EXPECT_TRUE(second.rendition);
    EXPECT_THAT(viewer.gaps, IsEmpty());
    EXPECT_EQ(viewer.count_late({}), 0);
  }
}

TEST(FastStartTest, KeepsTheNextKeyframeOnAnUnmeasuredPath) {
  SimulatedBroadcast broadcast;
  broadcast.run_for(3800ms);
  const ShapedViewer& viewer = broadcast.add_viewer(8, {.uses_fast_start = true});
  broadcast.run_for(1900ms);
  EXPECT_EQ(std::ranges::count_if(viewer.arrivals,
                                  [](const ShapedViewer::Arrival& arrival) {
                                    return arrival.entry.frame->media.is_keyframe &&
                                           arrival.age <= frame_deadline;
                                  }),
            1);
}

TEST(FastStartTest, LosesNoFrameAndIsNeverMuchSlowerThanAnOrdinaryJoin) {
  for (const double rate_mbps : {5, 8, 12, 50}) {
    for (Duration offset = 50ms; offset < 2s; offset += 100ms) {
      SCOPED_TRACE(fmt::format("{} Mbit/s, {} ms", rate_mbps, to_milliseconds(offset)));
      SimulatedBroadcast broadcast;
      broadcast.run_for(2s + offset);
      const TimePoint join_time = broadcast.worker.now;
      const ShapedViewer& viewer = broadcast.add_viewer(rate_mbps, {.uses_fast_start = true});
      broadcast.run_for(4s);
      EXPECT_THAT(viewer.gaps, IsEmpty());
      EXPECT_EQ(viewer.count_late({}), 0);
      EXPECT_LE(measure_join(viewer, join_time),
                std::min<Duration>(2s - offset + 300ms, rate_mbps >= 12 ? 1s : 2s));
    }
  }
}

TEST(FastStartTest, ContinuesWhileTheBackboneDeliversNothing) {
  for (const bool writes_ahead : {false, true}) {
    SimulatedBroadcast broadcast;
    broadcast.run_for(3s);
    ShapedViewer& viewer = broadcast.add_viewer(12, {.uses_fast_start = true});
    broadcast.run_for(30ms);
    const TimePoint idle_time = viewer.get_idle_time();
    if (writes_ahead) {
      viewer.unlink();
      viewer.flush_output(broadcast.worker.now);
    }
    broadcast.worker.advance_time(200ms);
    EXPECT_GT(viewer.get_idle_time(), idle_time + 50ms);
  }
}

TEST(FastStartTest, SendsNoGroupOnADownlinkBelowTheBitrate) {
  SimulatedBroadcast broadcast;
  ShapedViewer& viewer = broadcast.add_viewer(2, {.uses_fast_start = true});
  broadcast.run_for(7s);
  const SecondChannel second(viewer, broadcast.worker, {.uses_fast_start = true});
  broadcast.run_for(1s);
  EXPECT_EQ(second.decode_only_count, 0);
}

TEST(FastStartTest, StartsInTheMiddleOfALowerRenditionsGroup) {
  SimulatedBroadcast broadcast;
  broadcast.rendition_count = 3;
  broadcast.run_for(2500ms);
  const TimePoint join_time = broadcast.worker.now;
  const ShapedViewer& viewer = broadcast.add_viewer(2.5, {.uses_fast_start = true});
  broadcast.run_for(1400ms);
  ASSERT_LT(measure_join(viewer, join_time), 1s);
  EXPECT_GT(viewer.get_rendition(), 0);
  EXPECT_THAT(viewer.gaps, IsEmpty());
}

TEST(FastStartTest, SelectsTheRenditionAgainWhenTheGroupFollowsTheFirstFrame) {
  SimulatedBroadcast broadcast;
  broadcast.rendition_count = 3;
  broadcast.run_for(2510ms);
  broadcast.answers_fetches = false;
  const ShapedViewer& viewer = broadcast.add_viewer(2.5, {.uses_fast_start = true});
  broadcast.run_for(20ms);
  broadcast.answers_fetches = true;
  broadcast.run_for(600ms);
  ASSERT_FALSE(viewer.arrivals.empty());
  EXPECT_EQ(viewer.decode_only_counts[0], 0);
}

TEST(PrefetchTest, EdgeModeSendsNothingUntilItsEnd) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.prefetch = PrefetchMode::edge});
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 1);
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(5s);
  worker.deliver_frame(1, 1);
  EXPECT_THAT(viewer.events, IsEmpty());
  EXPECT_TRUE(viewer.subscription->try_end_prefetch(worker.now));
  worker.advance_time({});
  EXPECT_THAT(viewer.events, ElementsAre("decode 0", "1:1"));
  EXPECT_FALSE(viewer.subscription->try_end_prefetch(worker.now));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);
}

TEST(PrefetchTest, NoFrameFollowsTheEndOfItsSession) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.prefetch = PrefetchMode::edge});
  worker.deliver_frame(1, 0, keyframe);
  worker.deliver_frame(1, 1);
  worker.deliver_state(1, StreamState::ended, 2);
  worker.advance_time(200ms);
  EXPECT_TRUE(viewer.subscription->try_end_prefetch(worker.now));
  worker.advance_time(2s);
  worker.deliver_frame(2, 0, keyframe);
  EXPECT_THAT(viewer.events, ElementsAre("ended", "2:0"));
}

TEST(PrefetchTest, FramesTakeOnlyTheRateThatTheWatchedStreamLeaves) {
  for (const double rate_mbps : {4, 5, 6, 12}) {
    for (Duration offset = 50ms; offset < 2s; offset += 300ms) {
      SCOPED_TRACE(fmt::format("{} Mbit/s, {} ms", rate_mbps, to_milliseconds(offset)));
      SimulatedBroadcast broadcast;
      ShapedViewer& viewer = broadcast.add_viewer(rate_mbps);
      broadcast.run_for(6s + offset);
      const SecondChannel next(viewer, broadcast.worker, {.prefetch = PrefetchMode::frames});
      broadcast.run_for(6s);
      EXPECT_THAT(viewer.gaps, IsEmpty());
      EXPECT_EQ(viewer.count_late({}), 0);
      EXPECT_TRUE(next.gap_count == 0 || rate_mbps < 12);
    }
  }
}

TEST(FastStartTest, StartsWithTheGroupThatTheCoreReturns) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.uses_fast_start = true});
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 1);
  EXPECT_EQ(worker.count_keyframe_requests(), 0);
  worker.get_stream().set_group_of_pictures(
      std::array{worker.make_frame(1, 4, keyframe, 1s), worker.make_frame(1, 5, {}, 20ms),
                 worker.make_frame(1, 6, {.track = Track::audio})},
      worker.now);
  worker.advance_time({});
  EXPECT_THAT(viewer.events, ElementsAre("decode 4", "1:5", "1:6"));
}

TEST(FastStartTest, PresentsNoFetchedPictureOfUnknownAge) {
  for (const bool has_overlap : {false, true}) {
    for (const Duration pause : {20ms, 2000ms}) {
      VirtualWorker worker;
      const RecordingViewer& viewer = worker.add_viewer({.uses_fast_start = true});
      const std::array frames{worker.make_frame(1, 4, keyframe, pause + 1s),
                              worker.make_frame(1, 5, {}, pause),
                              worker.make_frame(1, 6, {.track = Track::audio})};
      ReferenceFrameFetch fetch;
      for (const Bytes& reply :
           create_reference_frame_reply(std::span(frames).first(has_overlap ? 3 : 2), {})) {
        fetch.add_reply_fragment({},
                                 parse_message<proto::reference_frames::Message>(reply).value());
      }
      fetch.add_live_frame(frames[2]);
      worker.get_stream().set_group_of_pictures(fetch.take_group(), worker.now);
      worker.advance_time({});
      EXPECT_EQ(std::ranges::count(viewer.events, "1:5"), has_overlap && pause == 20ms ? 1 : 0);
      worker.deliver_frame(1, 7);
      EXPECT_EQ(viewer.events.back(), "1:7");
    }
  }
}

TEST(FastStartTest, FetchesTheGroupAgainAfterAGap) {
  VirtualWorker worker;
  const RecordingViewer& viewer = worker.add_viewer({.uses_fast_start = true});
  worker.advance_time(200ms);
  worker.deliver_frame(1, 1);
  worker.deliver_gap(1, 2, 2, GapReason::expired);
  worker.deliver_frame(1, 3);
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 2);
  worker.get_stream().set_group_of_pictures(
      std::array{worker.make_frame(1, 0, keyframe, 1s), worker.make_frame(1, 1),
                 worker.make_frame(1, 2), worker.make_frame(1, 3)},
      worker.now);
  worker.advance_time({});
  EXPECT_THAT(viewer.events, ElementsAre("decode 0", "decode 1", "decode 2", "1:3"));
}

TEST(FastStartTest, SendsNoGroupOfASupersededSession) {
  VirtualWorker worker;
  worker.add_viewer({.uses_fast_start = true});
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  worker.deliver_frame(1, 1);
  worker.deliver_state(2, StreamState::ended);
  EXPECT_THAT(worker.add_viewer({.uses_fast_start = true}).events, ElementsAre("ended"));
}

TEST(FastStartTest, StartsAtAudioWhileTheVideoIsPaused) {
  VirtualWorker worker;
  worker.add_viewer({.uses_fast_start = true});
  worker.deliver_frame(1, 0, keyframe);
  worker.advance_time(1s);
  worker.deliver_frame(1, 1, {.track = Track::audio, .is_audio_join_point = true});
  EXPECT_THAT(worker.add_viewer({.uses_fast_start = true}).events, ElementsAre("decode 0", "1:1"));
}

TEST(FastStartTest, ReportsTheFramesPublishedDuringALateJoin) {
  VirtualWorker worker;
  const RecordingViewer& viewer =
      worker.add_viewer({.uses_fast_start = true, .accepts_decode_only_frames = true});
  worker.advance_time(1500ms);
  worker.get_stream().set_group_of_pictures(
      std::array{worker.make_frame(1, 4, keyframe, 1s), worker.make_frame(1, 5)}, worker.now);
  worker.advance_time({});
  EXPECT_THAT(viewer.events, ElementsAre("1:unknown expired", "decode 4", "1:5"));
}

}  // namespace
}  // namespace zephyr
