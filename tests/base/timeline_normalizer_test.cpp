#include "base/timeline_normalizer.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <utility>
#include <vector>

namespace zephyr {
namespace {

constexpr Duration frame_interval = 40ms;

/// Publishes both tracks with one frame per `frame_interval`.
class TimelineNormalizerTest : public testing::Test {
 protected:
  Duration publish_frame(Track track, Duration decode_time) {
    MediaFrame frame{.track = track, .decode_time = decode_time};
    normalizer_.normalize_frame(frame, now_);
    return frame.decode_time;
  }

  /// Expects that the input times from `begin` to `end` all get `offset`.
  void publish_range(Duration begin, Duration end, Duration offset,
                     const std::vector<Track>& tracks = {Track::video, Track::audio}) {
    for (Duration time = begin; time < end; time += frame_interval) {
      now_ += frame_interval / speed_;
      for (const Track track : tracks) {
        ASSERT_EQ(publish_frame(track, time).count(), (time + offset).count());
      }
    }
  }

  TimelineNormalizer normalizer_;
  TimePoint now_;
  int speed_ = 1;
};

TEST_F(TimelineNormalizerTest, RemovesJumpsAndResetsWithOneOffset) {
  publish_range(0s, 2s, 0s);
  publish_range(3602s, 3604s, -3600s);
  publish_range(0s, 2s, 4s);
  publish_range(5s, 7s, 1s);
  publish_range(6s, 8s, 2s);
}

TEST_F(TimelineNormalizerTest, KeepsPausesOfOneTrackAndOfBoth) {
  publish_range(0s, 3s, 0s);
  publish_range(3s, 15s, 0s, {Track::audio});
  publish_range(15s, 16s, 0s);
  now_ += 8s;
  publish_range(24s, 25s, 0s);
}

TEST_F(TimelineNormalizerTest, KeepsPausesOfPublisherThatIsFasterThanRealTime) {
  speed_ = 10;
  publish_range(0s, 6s, 0s);
  publish_range(6s, 30s, 0s, {Track::audio});
  publish_range(30s, 32s, 0s);
  publish_range(40s, 42s, 0s);
  publish_range(3642s, 3644s, -3600s);
}

TEST_F(TimelineNormalizerTest, KeepsRealLengthOfEncoderRestart) {
  publish_range(0s, 2s, 0s);
  now_ += 5s;
  publish_range(0s, 2s, 7s);
}

TEST_F(TimelineNormalizerTest, KeepsRealLengthOfEncoderRestartThatReleasesOneOldFrame) {
  publish_range(0s, 2s, 0s);
  now_ += 5s + frame_interval;
  EXPECT_EQ(publish_frame(Track::video, 2s), 2s);
  publish_range(0s, 2s, 7s);
}

TEST_F(TimelineNormalizerTest, KeepsHoleOfFramesThatWereDroppedDuringUplinkStall) {
  publish_range(0s, 2s, 0s);
  now_ += 8s;
  speed_ = 1000;
  publish_range(2s, 3s, 0s);
  publish_range(9s, 10s, 0s);
}

TEST_F(TimelineNormalizerTest, KeepsOldOffsetForFramesThatFollowOtherTracksReset) {
  publish_range(0s, 2s, 0s);
  now_ += 5s;
  EXPECT_EQ(publish_frame(Track::audio, 0s), 7s - frame_interval);
  EXPECT_EQ(publish_frame(Track::video, 2s), 2s);
  publish_range(frame_interval, 2s, 7s - frame_interval);
}

TEST_F(TimelineNormalizerTest, GivesPausedTrackTheOffsetOfResetThatItMissed) {
  publish_range(0s, 3s, 0s);
  publish_range(3s, 8s, 0s, {Track::audio});
  publish_range(0s, 7s, 8s, {Track::audio});
  publish_range(7s, 9s, 8s);
}

TEST_F(TimelineNormalizerTest, KeepsSkewOfTracksAcrossJump) {
  for (Duration time = 0s; time < 8s; time += frame_interval) {
    now_ += frame_interval;
    const auto add_jump = [](Duration value) { return value < 4s ? value : value + 1h; };
    ASSERT_EQ(publish_frame(Track::video, add_jump(time)), time);
    ASSERT_EQ(publish_frame(Track::audio, add_jump(time + 2s)), time + 2s);
  }
}

TEST_F(TimelineNormalizerTest, AlignsTrackThatHasItsOwnTimeBase) {
  publish_range(1h, 1h + 2s, 0s, {Track::video});
  now_ += frame_interval;
  EXPECT_EQ(publish_frame(Track::audio, 0s), 1h + 2s);
  publish_range(1h + 2s, 1h + 3s, 0s, {Track::video});
}

TEST_F(TimelineNormalizerTest, ClampsJitterAndSingleWrongTimestampWithoutLastingOffset) {
  publish_range(0s, 2s, 0s);
  EXPECT_EQ(publish_frame(Track::audio, 1900ms), 1961ms);
  publish_range(2s, 3s, 0s);
  EXPECT_EQ(publish_frame(Track::video, 1h), 3s);
  publish_range(3s + frame_interval, 4s, 0s);
}

TEST_F(TimelineNormalizerTest, LeavesNoOffsetAfterTimestampThatIsTooHighButNoJump) {
  publish_range(0s, 2s, 0s);
  EXPECT_EQ(publish_frame(Track::audio, 2900ms), 2900ms);
  for (Duration time = 2s + frame_interval; time < 3s; time += frame_interval) {
    now_ += frame_interval;
    EXPECT_LT(publish_frame(Track::audio, time), 3s);
    EXPECT_EQ(publish_frame(Track::video, time), time);
  }
  publish_range(3s, 4s, 0s);
}

TEST(TimelineNormalizerPropertyTest, EachTrackRisesForAnyInput) {
  EXPECT_TRUE(rc::check([] {
    TimelineNormalizer normalizer;
    std::array<Duration, 2> last_times = {Duration::min(), Duration::min()};
    TimePoint now;
    for (int count = 0; count < 200; ++count) {
      const int64_t limit_us = *rc::gen::element<int64_t>(1000, 20'000'000, int64_t{1} << 50);
      MediaFrame frame{.track = *rc::gen::element(Track::video, Track::audio),
                       .decode_time = Duration(*rc::gen::inRange(-limit_us, limit_us))};
      now += Duration(*rc::gen::inRange(-1000, 100'000));
      normalizer.normalize_frame(frame, now);
      RC_ASSERT(std::exchange(last_times[std::to_underlying(frame.track)], frame.decode_time) <
                frame.decode_time);
    }
  }));
}

}  // namespace
}  // namespace zephyr
