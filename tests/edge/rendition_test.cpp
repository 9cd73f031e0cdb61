#include <random>

#include "edge/simulated_downlink.h"

namespace zephyr {
namespace {

class RenditionTest : public testing::Test {
 protected:
  RenditionTest() { broadcast_.rendition_count = 3; }

  /// The renditions that the worker watches.
  std::vector<int> list_watched_renditions() const {
    std::vector<int> renditions;
    for (RenditionIndex index = 0; index < max_rendition_count; ++index) {
      if (broadcast_.find_stream(index) != nullptr) {
        renditions.push_back(index);
      }
    }
    return renditions;
  }

  static void expect_rising_decode_times(const ShapedViewer& viewer) {
    EXPECT_TRUE(std::ranges::is_sorted(viewer.arrivals, {}, [](const auto& arrival) {
      return arrival.entry.continuous_decode_time;
    }));
  }

  SimulatedBroadcast broadcast_;
};

TEST_F(RenditionTest, FollowsCapacityDownAndUpAndWatchesOnlyOneRendition) {
  ShapedViewer& viewer = broadcast_.add_viewer(20);
  for (const auto& [rate_mbps, rendition] :
       {std::pair{20.0, 0}, {2.4, 1}, {0.9, 2}, {2.4, 1}, {20, 0}, {0.9, 2}, {20, 0}}) {
    SCOPED_TRACE(rate_mbps);
    viewer.rate_mbps = rate_mbps;
    broadcast_.run_for(16s);
    viewer.gaps.clear();
    const TimePoint start_time = broadcast_.worker.now;
    const int64_t switch_count = broadcast_.worker.statistics.rendition_switches.get();
    broadcast_.run_for(20s);
    EXPECT_EQ(viewer.get_rendition(), rendition);
    EXPECT_EQ(broadcast_.worker.statistics.rendition_switches.get(), switch_count);
    EXPECT_THAT(list_watched_renditions(), testing::ElementsAre(rendition));
    EXPECT_THAT(viewer.gaps, testing::IsEmpty());
    EXPECT_EQ(viewer.count_late(start_time), 0);
  }
  EXPECT_EQ(broadcast_.worker.statistics.viewers.get(), 1);
  expect_rising_decode_times(viewer);
}

TEST_F(RenditionTest, MovesUpWithoutGapToRenditionThatArrivesLater) {
  broadcast_.delays[0] = 100ms;
  ShapedViewer& viewer = broadcast_.add_viewer(2.4);
  broadcast_.run_for(10s);
  ASSERT_EQ(viewer.get_rendition(), 1);
  viewer.gaps.clear();
  viewer.rate_mbps = 20;
  broadcast_.run_for(15s);
  EXPECT_EQ(viewer.get_rendition(), 0);
  EXPECT_THAT(viewer.gaps, testing::IsEmpty());
}

TEST_F(RenditionTest, SkipsLeadingPicturesOnlyAtSwitch) {
  broadcast_.leading_picture_count = 3;
  ShapedViewer& viewer = broadcast_.add_viewer(2.4);
  broadcast_.run_for(10s);
  ASSERT_EQ(viewer.get_rendition(), 1);
  viewer.gaps.clear();
  viewer.rate_mbps = 20;
  broadcast_.run_for(20s);
  EXPECT_EQ(viewer.get_rendition(), 0);
  ASSERT_EQ(viewer.gaps.size(), 3);
  for (size_t index = 0; index < viewer.gaps.size(); ++index) {
    const Gap& gap = viewer.gaps[index];
    EXPECT_TRUE(gap.is_disposable);
    EXPECT_EQ(gap.last, gap.first);
    EXPECT_EQ(gap.first.value % (2 * SimulatedBroadcast::frames_per_keyframe), 2 * (index + 1));
  }
}

TEST_F(RenditionTest, MovesDownToRenditionThatArrivesLater) {
  broadcast_.delays = {20ms, 100ms, 100ms};
  ShapedViewer& viewer = broadcast_.add_viewer(20);
  viewer.round_trip = 10ms;
  broadcast_.run_for(3s);
  viewer.rate_mbps = 0.9;
  broadcast_.run_for(8s);
  EXPECT_EQ(viewer.get_rendition(), 2);
}

TEST_F(RenditionTest, StartsOnNearbyPathWithTopRenditionAndOnLongPathWithLowerOne) {
  ShapedViewer& nearby_viewer = broadcast_.add_viewer(100);
  nearby_viewer.round_trip = 10ms;
  broadcast_.run_for(1s);
  ShapedViewer& distant_viewer = broadcast_.add_viewer(100);
  broadcast_.run_for(12s);
  EXPECT_EQ(nearby_viewer.arrivals.front().entry.frame->media.rendition, 0);
  EXPECT_GT(distant_viewer.arrivals.front().entry.frame->media.rendition, 0);
  EXPECT_EQ(distant_viewer.get_rendition(), 0);
  EXPECT_THAT(distant_viewer.gaps, testing::IsEmpty());
}

TEST_F(RenditionTest, SecondStreamOfAConnectionStartsAtTheRateThatTheFirstHasProven) {
  ShapedViewer& viewer = broadcast_.add_viewer(100);
  broadcast_.run_for(12500ms);
  viewer.subscription.reset();
  const SecondChannel second(viewer, broadcast_.worker, {.uses_fast_start = true});
  viewer.subscription_count = 1;
  broadcast_.run_for(600ms);
  EXPECT_EQ(second.rendition, 0);
}

TEST_F(RenditionTest, FastStartBeginsInALowerRenditionOnlyIfTheCatchUpIsSlow) {
  ShapedViewer& viewer = broadcast_.add_viewer(8, {.uses_fast_start = true});
  broadcast_.run_for(12s);
  for (const auto& [group_age, is_lower] : {std::pair{100ms, false}, {1100ms, true}}) {
    broadcast_.run_for(group_age);
    viewer.subscription.reset();
    const SecondChannel second(viewer, broadcast_.worker, {.uses_fast_start = true});
    viewer.subscription_count = 1;
    broadcast_.run_for(400ms);
    EXPECT_EQ(second.rendition.value() > 0, is_lower);
    broadcast_.run_for(5600ms - group_age);
    EXPECT_EQ(second.rendition, 0);
    EXPECT_EQ(second.gap_count, 0);
  }
}

TEST_F(RenditionTest, ConnectionThatStartedLowFetchesTheLowestRenditionWithItsNextStream) {
  ShapedViewer& viewer = broadcast_.add_viewer(5, {.uses_fast_start = true});
  for (const bool is_anticipated : {false, true}) {
    broadcast_.run_for(is_anticipated ? 1300ms : 13s);
    viewer.subscription.reset();
    broadcast_.run_for(100ms);
    const SecondChannel second(viewer, broadcast_.worker, {.uses_fast_start = true});
    viewer.subscription_count = 1;
    broadcast_.worker.advance_time({});
    EXPECT_EQ(broadcast_.find_stream(2) != nullptr, is_anticipated);
    broadcast_.run_for(600ms);
    EXPECT_EQ(second.rendition, 2);
  }
  broadcast_.run_for(100ms);
  broadcast_.start_session(1);
  broadcast_.run_for(100ms);
  const SecondChannel second(viewer, broadcast_.worker, {.uses_fast_start = true});
  broadcast_.run_for(1s);
  EXPECT_EQ(second.rendition, 0);
  EXPECT_EQ(broadcast_.find_stream(2), nullptr);
}

TEST_F(RenditionTest, HostWhoStartsInAWatchedRoomBeginsInARenditionThatFits) {
  ShapedViewer& viewer = broadcast_.add_viewer(5, {.uses_fast_start = true});
  viewer.subscription_count = 4;
  broadcast_.worker.advance_time(3s);
  EXPECT_NE(broadcast_.find_stream(2), nullptr);
  broadcast_.run_for(1s);
  ASSERT_FALSE(viewer.arrivals.empty());
  EXPECT_EQ(viewer.arrivals.front().entry.frame->sequence.value, 0);
  EXPECT_EQ(viewer.arrivals.front().entry.frame->media.rendition, 2);
}

TEST_F(RenditionTest, FastStartUsesTopRenditionIfLowerOnesNeverArrive) {
  broadcast_.delays = {20ms, std::nullopt, std::nullopt};
  broadcast_.run_for(2100ms);
  const ShapedViewer& viewer = broadcast_.add_viewer(50, {.uses_fast_start = true});
  broadcast_.run_for(1200ms);
  EXPECT_GT(viewer.count_on_time(Track::video, {}), 0);
}

TEST_F(RenditionTest, StaysOnTopRenditionIfLowerOnesNeverArrive) {
  broadcast_.delays = {20ms, std::nullopt, std::nullopt};
  ShapedViewer& viewer = broadcast_.add_viewer(2.4);
  broadcast_.run_for(4s);
  const TimePoint start_time = broadcast_.worker.now;
  broadcast_.run_for(10s);
  EXPECT_EQ(viewer.get_rendition(), 0);
  EXPECT_GE(viewer.count_on_time(Track::audio, start_time), 249);
  EXPECT_GT(viewer.count_on_time(Track::video, start_time), 0);
}

TEST_F(RenditionTest, ReturnsToMainStreamIfRenditionCeases) {
  ShapedViewer& viewer = broadcast_.add_viewer(2.4);
  broadcast_.run_for(9s);
  ASSERT_EQ(viewer.get_rendition(), 1);
  broadcast_.delays = {20ms, std::nullopt, std::nullopt};
  broadcast_.run_for(700ms);
  EXPECT_EQ(viewer.get_rendition(), 0);
  expect_rising_decode_times(viewer);
}

TEST_F(RenditionTest, FollowsNewSessionWithOrWithoutRenditions) {
  ShapedViewer& viewer = broadcast_.add_viewer(2.4);
  broadcast_.run_for(9s);
  broadcast_.start_session(3);
  broadcast_.run_for(3s);
  EXPECT_EQ(viewer.arrivals.back().entry.frame->epoch.generation, 2);
  EXPECT_THAT(list_watched_renditions(), testing::ElementsAre(1));

  broadcast_.start_session(1);
  broadcast_.run_for(200ms);
  EXPECT_EQ(viewer.arrivals.back().entry.frame->epoch.generation, 3);
  EXPECT_THAT(list_watched_renditions(), testing::ElementsAre(0));
  expect_rising_decode_times(viewer);
}

TEST_F(RenditionTest, KeepsRenditionAtFirstKeyframeOfNewSession) {
  ShapedViewer& viewer = broadcast_.add_viewer(0.9);
  broadcast_.run_for(9s);
  ASSERT_EQ(viewer.get_rendition(), 2);
  const int64_t switch_count = broadcast_.worker.statistics.rendition_switches.get();
  // The durations vary the phase of the selection interval.
  for (int index = 0; index < 10; ++index) {
    broadcast_.start_session(3);
    broadcast_.run_for(1900ms + index * 10ms);
  }
  EXPECT_EQ(broadcast_.worker.statistics.rendition_switches.get(), switch_count);
}

TEST_F(RenditionTest, StreamsOfOneConnectionTakeRenditionsThatFitTogether) {
  ShapedViewer& viewer = broadcast_.add_viewer(20);
  std::optional<SecondChannel> second(std::in_place, viewer, broadcast_.worker);
  for (const auto& [rate_mbps, rendition_sum] :
       {std::pair{20.0, 0}, {4.5, 2}, {1.5, 4}, {6.4, 1}}) {
    SCOPED_TRACE(rate_mbps);
    viewer.rate_mbps = rate_mbps;
    broadcast_.run_for(30s);
    viewer.gaps.clear();
    second->gap_count = 0;
    broadcast_.run_for(20s);
    EXPECT_EQ(viewer.get_rendition() + second->rendition.value(), rendition_sum);
    EXPECT_EQ(viewer.gaps.size() + second->gap_count, 0);
  }
  viewer.rate_mbps = 4.5;
  broadcast_.run_for(20s);
  second.reset();
  broadcast_.run_for(20s);
  EXPECT_EQ(viewer.get_rendition(), 0);
}

TEST_F(RenditionTest, StreamsOfOneConnectionShareTheirProbes) {
  ShapedViewer& viewer = broadcast_.add_viewer(5);
  std::deque<SecondChannel> others;
  while (others.size() < 5) {
    others.emplace_back(viewer, broadcast_.worker);
  }
  viewer.subscription_count = others.size() + 1;
  broadcast_.run_for(20s);
  const int64_t previous_bytes = broadcast_.worker.statistics.padding_bytes.get();
  broadcast_.run_for(20s);
  const int64_t padding_bytes = broadcast_.worker.statistics.padding_bytes.get() - previous_bytes;
  // One probe of 140 ms in 4 s is 3.5% of the downlink.
  EXPECT_GT(padding_bytes, 0);
  EXPECT_LT(padding_bytes, 0.05 * 20 * 5e6 / 8);
}

TEST_F(RenditionTest, ResumesInTheViewersRendition) {
  broadcast_.run_for(1990ms);
  ShapedViewer& viewer =
      broadcast_.add_viewer(0.9, {.resume_after = FramePosition{{1}, {99}}, .resume_rendition = 2});
  broadcast_.run_for(10s);
  EXPECT_EQ(viewer.arrivals.front().entry.frame->media.rendition, 2);
  EXPECT_THAT(viewer.gaps, testing::IsEmpty());
  EXPECT_EQ(viewer.count_late({}), 0);
  EXPECT_THAT(list_watched_renditions(), testing::ElementsAre(2));
}

TEST_F(RenditionTest, ResumeInLowerRenditionSkipsLongBacklogOfVideoButNotOfAudio) {
  broadcast_.add_viewer(0.9);
  broadcast_.run_for(9s);
  const TimePoint resume_time = broadcast_.worker.now;
  // 25 frames per track and second, so the viewer has missed 320 ms.
  ShapedViewer& viewer = broadcast_.add_viewer(
      0.9, {.resume_after = FramePosition{{1}, {449 - 16}}, .resume_rendition = 2});
  broadcast_.worker.commands.clear();
  broadcast_.run_for(200ms);
  EXPECT_EQ(viewer.count_on_time(Track::video, {}), 0);
  EXPECT_EQ(
      viewer.count_on_time(Track::audio, {}) - viewer.count_on_time(Track::audio, resume_time), 8);
  EXPECT_EQ(broadcast_.worker.count_keyframe_requests(), 1);
  broadcast_.run_for(1s);
  EXPECT_GT(viewer.count_on_time(Track::video, {}), 0);
}

TEST_F(RenditionTest, ResumesInMainStreamIfTheViewersRenditionHasCeased) {
  broadcast_.rendition_count = 1;
  broadcast_.run_for(1990ms);
  ShapedViewer& viewer =
      broadcast_.add_viewer(20, {.resume_after = FramePosition{{1}, {99}}, .resume_rendition = 2});
  broadcast_.run_for(100ms);
  ASSERT_THAT(viewer.arrivals, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(list_watched_renditions(), testing::ElementsAre(0));
}

TEST_F(RenditionTest, ResumesInMainStreamIfTheViewersRenditionNeverArrives) {
  broadcast_.delays = {20ms, std::nullopt, std::nullopt};
  broadcast_.run_for(1990ms);
  ShapedViewer& viewer =
      broadcast_.add_viewer(20, {.resume_after = FramePosition{{1}, {99}}, .resume_rendition = 2});
  broadcast_.run_for(1100ms);
  ASSERT_THAT(viewer.arrivals, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(viewer.get_rendition(), 0);
}

/// `ShapedViewer` checks the order, the gaps and the decodability.
TEST(RenditionPropertyTest, HoldsOrderUnderRandomRatesOutagesAndSessions) {
  int64_t switch_count = 0;
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    SimulatedBroadcast broadcast;
    broadcast.rendition_count = 3;
    broadcast.has_disposable_frames = seed % 2 == 0;
    broadcast.delays = {random() % 150 * 1ms, random() % 150 * 1ms, random() % 150 * 1ms};
    const auto delays = broadcast.delays;
    const std::array viewers{&broadcast.add_viewer(10), &broadcast.add_viewer(1)};
    for (int step = 0; step < 30; ++step) {
      viewers[random() % 2]->rate_mbps = 0.3 * (1 << random() % 6);
      broadcast.delays = delays;
      if (random() % 5 == 0) {
        broadcast.delays[random() % 3].reset();
      }
      if (random() % 8 == 0) {
        broadcast.start_session(1 + random() % 3);
      }
      broadcast.run_for(random() % 400 * 10ms);
    }
    switch_count += broadcast.worker.statistics.rendition_switches.get();
    broadcast.delays = delays;
    broadcast.run_for(8s);
    for (const ShapedViewer* viewer : viewers) {
      EXPECT_GT(viewer->count_on_time(Track::audio, broadcast.worker.now - 1s), 0);
    }
  }
  EXPECT_GT(switch_count, 200);
}

TEST(RenditionPropertyTest, ReturnsToTopRenditionWithin45SecondsAfterAnyHistory) {
  for (uint32_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    SimulatedBroadcast broadcast;
    broadcast.rendition_count = 3;
    ShapedViewer& viewer = broadcast.add_viewer(10);
    broadcast.run_random_history(viewer, random);
    viewer.rate_mbps = 15;
    broadcast.run_for(45s);
    EXPECT_EQ(viewer.get_rendition(), 0);
  }
}

}  // namespace
}  // namespace zephyr
