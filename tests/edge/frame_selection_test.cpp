#include "edge/simulated_downlink.h"
#include "known_issue.h"

namespace zephyr {
namespace {

constexpr size_t frames_per_second = 1s / SimulatedBroadcast::frame_interval;

class FrameSelectionTest : public testing::Test {
 protected:
  /// Returns the start of a measurement of `duration`, whose frames have all been written.
  TimePoint measure_for(Duration duration) {
    const TimePoint start_time = broadcast_.worker.now;
    broadcast_.run_for(duration + 10ms);
    return start_time;
  }

  SimulatedBroadcast broadcast_;
};

TEST_F(FrameSelectionTest, FastPathGetsEveryFrameAndIsSampledRarely) {
  ShapedViewer& viewer = broadcast_.add_viewer(100);
  broadcast_.run_for(20s);
  EXPECT_THAT(viewer.gaps, testing::IsEmpty());
  EXPECT_EQ(viewer.count_on_time(Track::video, {}), 20 * frames_per_second);
  EXPECT_LE(viewer.sample_count, 20s / 150ms + 1);
  EXPECT_EQ(broadcast_.worker.statistics.padding_bytes.get(), 0);
}

TEST_F(FrameSelectionTest, PathJustAboveBitrateGetsEveryFrame) {
  ShapedViewer& viewer = broadcast_.add_viewer(3.6);
  broadcast_.run_for(20s);
  EXPECT_THAT(viewer.gaps, testing::IsEmpty());
  EXPECT_EQ(viewer.count_late({}), 0);
  EXPECT_NEAR(viewer.meter.get_estimate().bytes_per_second, 3.6e6 / 8, 3.6e6 / 80);
}

TEST_F(FrameSelectionTest, SlowPathGetsAllAudioAndNoLateFrame) {
  for (const double rate_mbps : {2.7, 2.4, 1.8, 1.0, 0.3}) {
    SCOPED_TRACE(rate_mbps);
    ShapedViewer& viewer = broadcast_.add_viewer(rate_mbps);
    broadcast_.run_for(8s - broadcast_.worker.now.time_since_epoch() % 2s);
    const TimePoint start_time = measure_for(20s);
    EXPECT_EQ(viewer.count_late(start_time), 0);
    EXPECT_GE(viewer.count_on_time(Track::audio, start_time), 20 * frames_per_second - 1);
    EXPECT_EQ(viewer.count_on_time(Track::video, start_time) > 0, rate_mbps > 1.5);
  }
}

TEST_F(FrameSelectionTest, DisposableFramesAreDroppedFirst) {
  broadcast_.has_disposable_frames = true;
  ShapedViewer& viewer = broadcast_.add_viewer(2.4);
  broadcast_.run_for(4s);
  viewer.gaps.clear();
  const TimePoint start_time = measure_for(20s);
  EXPECT_TRUE(std::ranges::all_of(viewer.gaps, &Gap::is_disposable));
  EXPECT_GT(viewer.count_on_time(Track::video, start_time), 20 * frames_per_second * 6 / 10);
  EXPECT_EQ(viewer.count_late(start_time), 0);
}

TEST_F(FrameSelectionTest, ViewerThatIsNotAdaptiveGetsNoDisposableGap) {
  broadcast_.has_disposable_frames = true;
  broadcast_.rendition_count = 3;
  ShapedViewer& viewer = broadcast_.add_viewer(2.4, {.is_adaptive = false});
  broadcast_.run_for(10s);
  EXPECT_THAT(viewer.gaps, testing::Not(testing::IsEmpty()));
  EXPECT_TRUE(std::ranges::none_of(viewer.gaps, &Gap::is_disposable));
  EXPECT_EQ(broadcast_.find_stream(1), nullptr);
}

TEST_F(FrameSelectionTest, VideoReturnsAfterCapacityRises) {
  ShapedViewer& viewer = broadcast_.add_viewer(0.5);
  broadcast_.run_for(20s);
  viewer.rate_mbps = 10;
  broadcast_.run_for(12s);
  viewer.gaps.clear();
  broadcast_.run_for(10s);
  EXPECT_THAT(viewer.gaps, testing::IsEmpty());
}

// The later pictures of the group refer to the late ones, which such a player would present.
TEST_F(FrameSelectionTest, KnownIssuePictureResumesWithinASecondWithoutDecodeOnlyFrames) {
  ShapedViewer& viewer = broadcast_.add_viewer(20);
  broadcast_.run_for(4200ms);
  viewer.rate_mbps = 1;
  broadcast_.run_for(300ms);
  viewer.rate_mbps = 20;
  broadcast_.run_for(400ms);
  const TimePoint start_time = measure_for(1s);
  ASSERT_GT(viewer.count_on_time(Track::audio, start_time), 0);
  expect_known_issue([&] { EXPECT_GT(viewer.count_on_time(Track::video, start_time), 0); });
}

/// The parameters are the round trip, the delay of other traffic and the time of its growth, in ms.
class ForeignQueueTest : public FrameSelectionTest,
                         public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(ForeignQueueTest, WithholdsOnlyTheVideoThatWouldBeLate) {
  const auto [round_trip_ms, delay_ms, growth_ms] = GetParam();
  ShapedViewer& viewer = broadcast_.add_viewer(50);
  viewer.round_trip = round_trip_ms * 1ms;
  broadcast_.run_for(4500ms);
  for (int time_ms = 10; time_ms <= growth_ms; time_ms += 10) {
    viewer.foreign_queue_delay = delay_ms * time_ms / growth_ms * 1ms;
    broadcast_.run_for(10ms);
  }
  // Only a withheld group of pictures tells a growing queue from the viewer's own. Behind
  // a long one, no probe can disprove the capacity from that time before it expires.
  broadcast_.run_for(delay_ms == 360 && growth_ms > 10 ? 14s : 4s);
  const TimePoint start_time = measure_for(12s);
  EXPECT_EQ(viewer.count_late(start_time), 0);
  if (delay_ms < 500) {
    EXPECT_GE(viewer.count_on_time(Track::video, start_time), 12 * frames_per_second - 1);
  }
  viewer.foreign_queue_delay = {};
  broadcast_.run_for(4s);
  const TimePoint end_time = measure_for(4s);
  EXPECT_GE(viewer.count_on_time(Track::video, end_time), 4 * frames_per_second - 1);
}

TEST_F(FrameSelectionTest, SlowPathBehindAForeignQueueGetsNoLateFrame) {
  for (const double rate_mbps : {0.5, 2.0}) {
    ShapedViewer& viewer = broadcast_.add_viewer(rate_mbps);
    broadcast_.run_for(4s);
    viewer.foreign_queue_delay = 160ms;
    broadcast_.run_for(6s);
    const TimePoint start_time = measure_for(20s);
    EXPECT_EQ(viewer.count_late(start_time), 0);
    EXPECT_GE(viewer.count_on_time(Track::audio, start_time), 20 * frames_per_second - 1);
  }
}

TEST_F(FrameSelectionTest, KnownIssueGrowingForeignQueueCostsNoTimelyVideo) {
  ShapedViewer& viewer = broadcast_.add_viewer(50);
  broadcast_.run_for(4500ms);
  const TimePoint start_time = broadcast_.worker.now;
  for (; viewer.foreign_queue_delay < 360ms; viewer.foreign_queue_delay += 3ms) {
    broadcast_.run_for(10ms);
  }
  broadcast_.run_for(14'800ms);
  expect_known_issue([&] {
    EXPECT_GE(viewer.count_on_time(Track::video, start_time), 16 * frames_per_second - 2);
  });
}

TEST_F(FrameSelectionTest, PathThatBecomesSlowerAndLongerGetsNoLateFrame) {
  for (const auto& [rate_mbps, delay] : {std::pair{2.0, 100ms}, {1.5, 160ms}, {1.0, 160ms}}) {
    ShapedViewer& viewer = broadcast_.add_viewer(12);
    broadcast_.run_for(4500ms);
    viewer.rate_mbps = rate_mbps;
    viewer.foreign_queue_delay = delay;
    broadcast_.run_for(1500ms);
    EXPECT_EQ(viewer.count_late(measure_for(20s)), 0) << rate_mbps;
  }
}

INSTANTIATE_TEST_SUITE_P(Queues, ForeignQueueTest,
                         testing::Combine(testing::Values(1, 60),
                                          testing::Values(80, 160, 240, 360, 700),
                                          testing::Values(10, 1500, 10000)));

TEST_F(FrameSelectionTest, SlowViewerRequestsNoKeyframe) {
  ShapedViewer& viewer = broadcast_.add_viewer(2);
  broadcast_.run_for(1900ms);
  broadcast_.worker.commands.clear();
  for (int count = 0; count < 5; ++count) {
    viewer.subscription->request_keyframe(broadcast_.worker.now);
    broadcast_.run_for(2s);
  }
  EXPECT_EQ(broadcast_.worker.count_keyframe_requests(), 0);
}

TEST_F(FrameSelectionTest, ViewerRequestsKeyframeOnceItsPathCarriesTheStreamAgain) {
  ShapedViewer& viewer = broadcast_.add_viewer(20);
  broadcast_.run_for(4200ms);
  broadcast_.worker.commands.clear();
  viewer.rate_mbps = 1;
  broadcast_.run_for(300ms);
  viewer.rate_mbps = 20;
  broadcast_.run_for(400ms);
  EXPECT_THAT(viewer.gaps, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(broadcast_.worker.count_keyframe_requests(), 0);
  // The next scheduled keyframe is at 6 s.
  broadcast_.run_for(600ms);
  EXPECT_EQ(broadcast_.worker.count_keyframe_requests(), 1);
}

TEST_F(FrameSelectionTest, AudioCarriesConfigurationOfWithheldKeyframe) {
  broadcast_.delays[0] = 470ms;
  broadcast_.run_for(460ms);
  ShapedViewer& viewer = broadcast_.add_viewer(100);
  broadcast_.run_for(1900ms);
  broadcast_.delays[0] = 400ms;
  broadcast_.run_for(1s);
  ASSERT_THAT(viewer.arrivals, testing::Not(testing::IsEmpty()));
  const MediaFrame& first_frame = viewer.arrivals.front().entry.frame->media;
  EXPECT_TRUE(first_frame.is_audio_join_point);
  EXPECT_NE(first_frame.configuration, nullptr);
  EXPECT_EQ(viewer.count_on_time(Track::video, {}), 0);
}

/// The stream's keyframe interval is 2 s of that time.
TEST(FrameSelectionPropertyTest, VideoReturnsWithin5SecondsAfterAnyHistory) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    SimulatedBroadcast broadcast;
    ShapedViewer& viewer = broadcast.add_viewer(10);
    broadcast.run_random_history(viewer, random);
    viewer.rate_mbps = 15;
    while (broadcast.worker.now < viewer.get_idle_time()) {
      broadcast.run_for(10ms);
    }
    const TimePoint start_time = broadcast.worker.now;
    TimePoint last_gap_time = start_time;
    while (broadcast.worker.now < start_time + 20s) {
      viewer.gaps.clear();
      broadcast.run_for(100ms);
      last_gap_time = viewer.gaps.empty() ? last_gap_time : broadcast.worker.now;
    }
    EXPECT_LE(to_seconds(last_gap_time - start_time), 5);
  }
}

}  // namespace
}  // namespace zephyr
