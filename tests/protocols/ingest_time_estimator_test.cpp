#include "protocols/ingest_time_estimator.h"

#include <gtest/gtest.h>

#include <random>

#include "known_issue.h"

namespace zephyr {
namespace {

class IngestTimeEstimatorTest : public testing::Test {
 protected:
  /// All times count from the publisher's first frame.
  Duration estimate_time(Duration arrival_time, Duration decode_time, Duration now,
                         Track track = Track::video) {
    const TimePoint start_time{1h};
    const TimePoint ingest_time = estimator.estimate_ingest_time(start_time + arrival_time, track,
                                                                 decode_time, start_time + now);
    estimator.record_read_end(has_partial_frame);
    return ingest_time - start_time;
  }

  /// The edge is paused from 1 s to 6 s.
  void pause_edge() {
    EXPECT_EQ(estimate_time(1s, 1s, 1s), 1s);
    EXPECT_EQ(estimate_time(1s, 2s, 6s), 1s);
  }

  IngestTimeEstimator estimator;
  /// Set while the sender fills every segment.
  bool has_partial_frame = false;
};

TEST_F(IngestTimeEstimatorTest, IgnoresDecodeTimesWithoutPause) {
  EXPECT_EQ(estimate_time(0s, 0s, 0s), 0s);
  EXPECT_EQ(estimate_time(5s, 1s, 5s), 5s);
}

TEST_F(IngestTimeEstimatorTest, DatesSenderBacklogByDecodeTimeUntilSenderCatchesUp) {
  pause_edge();
  EXPECT_EQ(estimate_time(6010ms, 4700ms, 6010ms), 4700ms);
  EXPECT_EQ(estimate_time(6010ms, 4690ms, 6010ms), 4700ms);
  EXPECT_EQ(estimate_time(7s, 6400ms, 7s), 6400ms);
  EXPECT_EQ(estimate_time(8s, 7950ms, 8s), 8s);
  EXPECT_EQ(estimate_time(9s, 8s, 9s), 9s);
}

TEST_F(IngestTimeEstimatorTest, DatesBacklogOfAPauseThatPrecedesTheFirstFrame) {
  EXPECT_EQ(estimate_time(0s, 0s, 3s), 0s);
  EXPECT_EQ(estimate_time(3010ms, 1s, 3010ms), 1s);
  EXPECT_EQ(estimate_time(3010ms, 1100ms, 3010ms, Track::audio), 1100ms);
  EXPECT_EQ(estimate_time(3050ms, 3s, 3050ms), 3050ms);
}

TEST_F(IngestTimeEstimatorTest, LeadingTrackDoesNotEndTheBacklog) {
  constexpr Duration audio_lead = 800ms;
  EXPECT_EQ(estimate_time(900ms, 900ms + audio_lead, 900ms, Track::audio), 900ms);
  pause_edge();
  EXPECT_EQ(estimate_time(6010ms, 5200ms + audio_lead, 6010ms, Track::audio), 5200ms);
  EXPECT_EQ(estimate_time(6010ms, 5240ms, 6010ms), 5240ms);
  EXPECT_EQ(estimate_time(6020ms, 6s + audio_lead, 6020ms, Track::audio), 6020ms);
}

TEST_F(IngestTimeEstimatorTest, ResumesEncoderWhoseClockStopped) {
  pause_edge();
  for (Duration time = 7s; time <= 10s; time += 1s) {
    EXPECT_EQ(estimate_time(time, time - 4s, time), time - 4s);
  }
  EXPECT_EQ(estimate_time(11s, 7s, 11s), 11s);
}

TEST_F(IngestTimeEstimatorTest, DatesBacklogThatTakesLongerThanThePauseToClear) {
  pause_edge();
  // The uplink carries 1.25 times the bitrate, and the first frame is 4 s late.
  for (Duration time{}; time < 15s; time += 1s) {
    const Duration decode_time = 2s + time * 5 / 4;
    EXPECT_EQ(estimate_time(6s + time, decode_time, 6s + time), decode_time);
  }
  EXPECT_EQ(estimate_time(22s, 21950ms, 22s), 22s);
}

TEST_F(IngestTimeEstimatorTest, ResumesEncoderThatPacesItselfSlightlyFaster) {
  pause_edge();
  // ffmpeg 8 reads its input at 1.05 times real time until it has caught up.
  for (Duration time{}; time < 20s; time += 100ms) {
    const Duration decode_time = 2s + time * 21 / 20;
    ASSERT_EQ(estimate_time(6s + time, decode_time, 6s + time),
              time < 5s ? decode_time : 6s + time);
  }
}

TEST_F(IngestTimeEstimatorTest, DatesBacklogOfNearlyFullUplink) {
  pause_edge();
  for (int index = 0; index < 200; ++index) {
    const Duration time = index * 100ms;
    const Duration decode_time = 2s + time * 27 / 25;
    // Some segments end with a frame by chance.
    has_partial_frame = index % 10 < 7;
    ASSERT_EQ(estimate_time(6s + time, decode_time, 6s + time), decode_time);
  }
  // The encoder's clock had stopped for the rest of the delay.
  has_partial_frame = false;
  for (Duration time = 26s; time < 29s; time += 100ms) {
    estimate_time(time, time - 2400ms, time);
  }
  EXPECT_EQ(estimate_time(29s, 26600ms, 29s), 29s);
}

TEST_F(IngestTimeEstimatorTest, DatesBacklogThatArrivesInWholeFramesWith7PercentOfSpareCapacity) {
  pause_edge();
  for (Duration time{}; time < 40s; time += 100ms) {
    const Duration decode_time = 2s + time * 107 / 100;
    ASSERT_EQ(estimate_time(6s + time, decode_time, 6s + time), decode_time);
  }
}

TEST_F(IngestTimeEstimatorTest, ResumesEncoderThatPacesItselfSlightlyFasterDespiteJitter) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    estimator = {};
    pause_edge();
    Duration arrival_time{};
    Duration ingest_time{};
    for (Duration time{}; time < 12s; time += 40ms) {
      arrival_time = std::max(arrival_time, 6s + time + static_cast<int>(random() % 100) * 1ms);
      ingest_time = estimate_time(arrival_time, 2s + time * 21 / 20, arrival_time);
    }
    ASSERT_EQ(ingest_time, arrival_time) << "seed " << seed;
  }
}

TEST_F(IngestTimeEstimatorTest, KnownIssueDatesSlowBacklogThatArrivesInWholeFrames) {
  pause_edge();
  Duration error{};
  for (Duration time{}; time < 20s; time += 100ms) {
    const Duration decode_time = 2s + time * 53 / 50;
    error = estimate_time(6s + time, decode_time, 6s + time) - decode_time;
  }
  expect_known_issue([&] { EXPECT_EQ(error, 0s); });
}

}  // namespace
}  // namespace zephyr
