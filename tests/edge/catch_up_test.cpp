#include "edge/simulated_downlink.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

const MediaFrame catch_up_audio{.track = Track::audio};

class CatchUpTest : public testing::Test {
 protected:
  void SetUp() override {
    worker.deliver_frame(1, 0, keyframe);
    viewer.events.clear();
    worker.commands.clear();
    worker.advance_time(600ms);
  }

  VirtualWorker worker;
  RecordingViewer& viewer = worker.add_viewer({.uses_catch_up = true});
};

TEST_F(CatchUpTest, SendsExpiredFramesAsDecodeOnlyAndRequestsNoKeyframe) {
  worker.deliver_frame(1, 1, {}, 480ms);
  worker.deliver_frame(1, 2, catch_up_audio);
  worker.deliver_frame(1, 3);
  worker.deliver_frame(1, 4);
  EXPECT_THAT(viewer.events,
              ElementsAre("1:1-1 expired", "1:2", "decode 1", "decode 2", "1:3", "1:4"));
  EXPECT_EQ(worker.count_keyframe_requests(), 0);
}

TEST_F(CatchUpTest, ResumesWithheldVideoWithoutAKeyframe) {
  viewer.is_blocked = true;
  worker.deliver_frame(1, 1);
  worker.advance_time(600ms);
  worker.deliver_frame(1, 2);
  viewer.unblock(worker.now);
  worker.deliver_frame(1, 3);
  EXPECT_THAT(viewer.events, ElementsAre("1:1-1 slow", "decode 1", "1:2", "1:3"));
}

TEST_F(CatchUpTest, RepeatsTheFramesThatTheTransportHasDropped) {
  worker.deliver_frame(1, 1);
  worker.deliver_frame(1, 2);
  viewer.subscription->record_dropped_frame({{1}, {1}});
  viewer.subscription->record_dropped_frame({{1}, {2}});
  worker.deliver_frame(1, 3);
  EXPECT_THAT(viewer.events, ElementsAre("1:1", "1:2", "decode 1", "decode 2", "1:3"));
}

TEST_F(CatchUpTest, RepeatsNoDroppedFrameThatAKeyframeHasFollowed) {
  worker.deliver_frame(1, 1);
  worker.deliver_frame(1, 2, keyframe);
  viewer.subscription->record_dropped_frame({{1}, {1}});
  worker.deliver_frame(1, 3);
  EXPECT_THAT(viewer.events, ElementsAre("1:1", "1:2", "1:3"));
}

TEST_F(CatchUpTest, FetchesTheFramesThatTheBackboneHasLost) {
  worker.deliver_gap(1, 1, 1, GapReason::expired);
  worker.deliver_frame(1, 2);
  worker.deliver_frame(1, 3);
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 1);
  worker.get_stream().set_group_of_pictures(
      std::array{worker.make_frame(1, 0, keyframe), worker.make_frame(1, 1),
                 worker.make_frame(1, 2), worker.make_frame(1, 3)},
      worker.now);
  worker.deliver_frame(1, 4);
  EXPECT_THAT(viewer.events, ElementsAre("1:1-1 expired", "1:2", "1:3", "decode 1", "decode 2",
                                         "decode 3", "1:4"));
}

TEST_F(CatchUpTest, FetchesNothingForAShedStream) {
  worker.deliver_gap(1, 1, 1, GapReason::overload);
  worker.deliver_frame(1, 2);
  EXPECT_EQ(worker.count_commands<FetchReferenceFrames>(), 0);
}

TEST_F(CatchUpTest, ResumedViewerGetsOnlyWhatItsDecoderLacks) {
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    worker.deliver_frame(1, sequence);
  }
  worker.advance_time(600ms);
  worker.deliver_frame(1, 4);
  SubscriptionOptions options{.resume_after = {{{1}, {2}}}, .uses_catch_up = true};
  EXPECT_THAT(worker.add_viewer(options).events,
              ElementsAre("1:3-3 failover", "decode 0", "decode 1", "decode 2", "decode 3", "1:4"));
  options.resume_decoder_sequence = {2};
  EXPECT_THAT(worker.add_viewer(options).events,
              ElementsAre("1:3-3 failover", "decode 2", "decode 3", "1:4"));
}

/// The longest time between two pictures that were on time, by their ingest times.
Duration measure_longest_freeze(const ShapedViewer& viewer) {
  Duration longest{};
  std::optional<TimePoint> last_time;
  for (const auto& [entry, age] : viewer.arrivals) {
    if (entry.frame->media.track == Track::video && age <= frame_deadline) {
      const TimePoint time = entry.frame->ingest_time;
      longest = std::max(longest, time - last_time.value_or(time));
      last_time = time;
    }
  }
  return longest;
}

TEST(CatchUpDownlinkTest, PictureResumesSoonAfterAStallOfThePath) {
  for (const double rate_mbps : {8, 12, 100}) {
    for (Duration offset = 100ms; offset < 2s; offset += 200ms) {
      SCOPED_TRACE(fmt::format("{} Mbit/s, {} ms", rate_mbps, to_milliseconds(offset)));
      SimulatedBroadcast broadcast;
      broadcast.delays[0] = 150ms;
      ShapedViewer& viewer = broadcast.add_viewer(rate_mbps, {.uses_catch_up = true});
      broadcast.run_for(6s + offset);
      viewer.stall_path(broadcast.worker.now + 400ms);
      broadcast.run_for(5s);
      EXPECT_LE(measure_longest_freeze(viewer), 800ms);
    }
  }
}

TEST(CatchUpDownlinkTest, FastStartOmitsDisposablePictures) {
  const auto measure_join = [](bool uses_catch_up) {
    SimulatedBroadcast broadcast;
    broadcast.has_disposable_frames = true;
    broadcast.run_for(3s);
    const TimePoint join_time = broadcast.worker.now;
    const ShapedViewer& viewer =
        broadcast.add_viewer(12, {.uses_fast_start = true, .uses_catch_up = uses_catch_up});
    broadcast.run_for(1s);
    return viewer.arrivals.at(0).entry.frame->ingest_time + viewer.arrivals.at(0).age - join_time;
  };
  EXPECT_LT(measure_join(true), measure_join(false) * 3 / 4);
}

TEST(CatchUpDownlinkTest, DownlinkBelowTheBitrateKeepsItsAudio) {
  for (const double rate_mbps : {1.0, 2.0, 2.7}) {
    SCOPED_TRACE(rate_mbps);
    const auto count_audio_frames = [&](bool uses_catch_up) {
      SimulatedBroadcast broadcast;
      const ShapedViewer& viewer =
          broadcast.add_viewer(rate_mbps, {.uses_catch_up = uses_catch_up});
      broadcast.run_for(4s);
      const TimePoint start_time = broadcast.worker.now;
      broadcast.run_for(20s);
      return viewer.count_on_time(Track::audio, start_time);
    };
    EXPECT_GE(count_audio_frames(true), count_audio_frames(false));
  }
}

TEST(CatchUpDownlinkTest, EveryPictureIsDecodableUnderRandomRates) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    SimulatedBroadcast broadcast;
    broadcast.rendition_count = seed % 2 == 0 ? 1 : 3;
    broadcast.has_disposable_frames = seed % 3 == 0;
    broadcast.run_random_history(broadcast.add_viewer(12, {.uses_catch_up = true}), random);
  }
}

}  // namespace
}  // namespace zephyr
