#include "forwarding/frame_orderer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "forwarding/test_frames.h"

namespace zephyr {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TimePoint start{100s};
constexpr size_t fragment_bytes = 200;

TimePoint get_ingest_time(uint64_t sequence) {
  return start + sequence * 10ms;
}

std::vector<FrameFragment> make_fragments(uint64_t sequence, const TestFrameOptions& options = {}) {
  std::vector<FrameFragment> fragments;
  for (const SharedBytes& body :
       build_frame_bodies({}, *make_test_frame(sequence, start, options), fragment_bytes)) {
    fragments.push_back(parse_frame_fragment(body).value());
  }
  return fragments;
}

class FrameOrdererTest : public ::testing::Test {
 protected:
  bool add_fragment(const FrameFragment& fragment) {
    return orderer.add_fragment(fragment, get_ingest_time(fragment.sequence.value), now);
  }

  bool add_frame(uint64_t sequence, const TestFrameOptions& options = {}) {
    return add_fragment(make_fragments(sequence, options).at(0));
  }

  /// Returns the events since the last call, as `ATTEMPT:SEQUENCE`, `ATTEMPT:gap FIRST-LAST` or
  /// `ATTEMPT:watermark END`.
  std::vector<std::string> take_events() {
    std::vector<std::string> texts;
    for (const MediaEvent& event : std::exchange(events, {})) {
      if (const auto* const gap = std::get_if<Gap>(&event)) {
        texts.push_back(fmt::format("{}:{} {}-{}", gap->epoch.attempt,
                                    gap->reason == GapReason::overload ? "overload" : "gap",
                                    gap->first.value, gap->last.value));
      } else if (const auto* const received = std::get_if<ReceivedWatermark>(&event)) {
        texts.push_back(fmt::format("{}:watermark {}", received->watermark.epoch.attempt,
                                    received->watermark.end.value));
      } else {
        const Frame& frame = *std::get<FramePtr>(event);
        texts.push_back(fmt::format("{}:{}", frame.epoch.attempt, frame.sequence.value));
      }
    }
    return texts;
  }

  void add_idle_watermark(uint64_t end, Duration silence) {
    orderer.add_watermark(
        {first_epoch, {end}, {end}, GapReason::expired, SessionState::idle, silence}, now, now);
  }

  void start_at_keyframe() {
    add_frame(0, {.is_keyframe = true});
    ASSERT_THAT(take_events(), ElementsAre("0:0"));
  }

  /// The frame is ingested at `start + offset`, and arrives without delay.
  void add_frame_at(Duration offset, uint64_t sequence, const Epoch& epoch = first_epoch) {
    now = start + offset;
    orderer.add_frame(
        make_test_frame(sequence, now, {.epoch = epoch, .is_keyframe = sequence == 0}), now);
  }

  /// Frame 10 is ingested at `start`.
  void start_with_interval(Duration interval) {
    for (int sequence = 0; sequence <= 10; ++sequence) {
      add_frame_at((sequence - 10) * interval, sequence);
    }
    ASSERT_EQ(take_events().size(), 11);
  }

  TimePoint now = start + 100ms;
  std::vector<MediaEvent> events;
  FrameOrderer orderer{test_stream, events};
};

TEST_F(FrameOrdererTest, ReordersFramesAndRejectsDuplicates) {
  start_at_keyframe();
  EXPECT_TRUE(add_frame(2));
  EXPECT_FALSE(add_frame(2));
  EXPECT_THAT(take_events(), IsEmpty());
  EXPECT_TRUE(add_frame(1));
  EXPECT_FALSE(add_frame(1));
  EXPECT_THAT(take_events(), ElementsAre("0:1", "0:2"));
  EXPECT_EQ(orderer.get_next_wakeup(), never);
}

TEST_F(FrameOrdererTest, ReleasesWaitingFramesBeforeTheirDeadline) {
  start_at_keyframe();
  add_frame(3);
  now = get_ingest_time(3) + FrameOrderer::max_hold_age;
  EXPECT_EQ(orderer.get_next_wakeup(), now);
  orderer.advance_time(now - 1us);
  EXPECT_THAT(take_events(), IsEmpty());
  orderer.advance_time(now);
  EXPECT_THAT(take_events(), ElementsAre("0:gap 1-2", "0:3"));
  EXPECT_FALSE(add_frame(2));
}

TEST_F(FrameOrdererTest, WaitsOnlyUntilTheMissingFrameExpires) {
  start_with_interval(200ms);
  add_frame_at(400ms, 12);
  EXPECT_EQ(orderer.get_next_wakeup(), start + 200ms + relay_frame_deadline);
}

TEST_F(FrameOrdererTest, DoesNotProlongAnOutage) {
  start_with_interval(40ms);
  add_frame_at(800ms, 30);
  EXPECT_THAT(take_events(), ElementsAre("0:gap 11-29", "0:30"));
}

TEST_F(FrameOrdererTest, WaitsForTheFirstFrameAfterAPauseOfThePublisher) {
  start_with_interval(40ms);
  add_frame_at(5s, 12);
  EXPECT_EQ(orderer.get_next_wakeup(), now - 40ms + relay_frame_deadline);
}

TEST_F(FrameOrdererTest, NamesNoFrameAfterTheLastKnownOneOfASession) {
  start_with_interval(40ms);
  add_frame_at(2s, 0, second_epoch);
  EXPECT_THAT(take_events(), ElementsAre("1:0"));
}

TEST_F(FrameOrdererTest, EmitsAWatermarkOnlyDirectlyAfterItsLastFrame) {
  start_at_keyframe();
  add_idle_watermark(2, 90ms);
  EXPECT_THAT(take_events(), IsEmpty());
  add_frame(1);
  add_idle_watermark(2, 90ms);
  add_frame(2);
  add_idle_watermark(2, 90ms);
  EXPECT_THAT(take_events(), ElementsAre("0:1", "0:watermark 2", "0:watermark 2", "0:2"));
}

TEST_F(FrameOrdererTest, WaitsForNoFrameThatHasExpiredByTheWatermarksSilence) {
  start_at_keyframe();
  add_idle_watermark(3, 1s);
  EXPECT_THAT(take_events(), ElementsAre("0:gap 1-2", "0:watermark 3"));
}

TEST_F(FrameOrdererTest, JoinStartsAtHistoryThatAWatermarkOvertakes) {
  add_idle_watermark(21, 100ms);
  add_frame(20, {.is_keyframe = true});
  add_idle_watermark(21, 100ms);
  EXPECT_THAT(take_events(), ElementsAre("0:20", "0:watermark 21"));
}

TEST_F(FrameOrdererTest, LaterWatermarkExtendsTheSkippedFrames) {
  start_at_keyframe();
  orderer.add_watermark({first_epoch, {2}, {4}, GapReason::overload}, now, now);
  orderer.add_watermark({first_epoch, {2}, {9}, GapReason::overload}, now, now);
  add_frame(1);
  EXPECT_THAT(take_events(), ElementsAre("0:1", "0:overload 2-8"));
}

TEST_F(FrameOrdererTest, KeepsAWatermarkThatStartsAtAnIncompleteFrame) {
  start_at_keyframe();
  add_fragment(make_fragments(1, {.size_bytes = 500})[1]);
  orderer.add_watermark({first_epoch, {0}, {4}}, now, now);
  orderer.advance_time(now + frame_deadline);
  EXPECT_THAT(take_events(), ElementsAre("0:gap 1-1", "0:gap 2-3"));
}

TEST_F(FrameOrdererTest, ReportsAnIncompleteFrameThatALinkHasShedAtOnce) {
  start_at_keyframe();
  add_fragment(make_fragments(1, {.size_bytes = 500})[0]);
  orderer.add_watermark({first_epoch, {1}, {2}, GapReason::overload}, now, now);
  EXPECT_THAT(take_events(), ElementsAre("0:overload 1-1"));
}

TEST_F(FrameOrdererTest, ReportsAnIncompleteFrameAtItsDeadline) {
  start_at_keyframe();
  add_fragment(make_fragments(1, {.size_bytes = 500})[1]);
  EXPECT_EQ(orderer.get_next_wakeup(), get_ingest_time(1) + relay_frame_deadline);
  orderer.advance_time(orderer.get_next_wakeup());
  EXPECT_THAT(take_events(), ElementsAre("0:gap 1-1"));
}

TEST_F(FrameOrdererTest, ReportsLateAndMalformedFramesAsGaps) {
  start_at_keyframe();
  add_fragment({.epoch = first_epoch, .sequence = {1}});
  now = get_ingest_time(2) + relay_frame_deadline + 1us;
  add_frame(2);
  add_frame(3);
  EXPECT_THAT(take_events(), ElementsAre("0:gap 1-1", "0:gap 2-2", "0:3"));
}

TEST_F(FrameOrdererTest, NewerEpochEndsTheOlderOneAndStartsAtZero) {
  start_at_keyframe();
  add_frame(2);
  orderer.add_watermark({first_epoch, {3}, {3}}, now, now);
  add_frame(1, {.epoch = second_epoch});
  EXPECT_THAT(take_events(), ElementsAre("0:gap 1-1", "0:2"));
  EXPECT_FALSE(add_frame(3));
  add_frame(0, {.epoch = second_epoch});
  EXPECT_THAT(take_events(), ElementsAre("1:0", "1:1"));
}

TEST_F(FrameOrdererTest, WaitsForOvertakenFirstFrameOfASession) {
  add_frame(1);
  EXPECT_TRUE(add_frame(0, {.is_keyframe = true}));
  EXPECT_THAT(take_events(), ElementsAre("0:0", "0:1"));
}

TEST_F(FrameOrdererTest, ReportsNoGapBeforeAnEarlyJoin) {
  add_frame(2);
  add_frame(3, {.is_keyframe = true});
  EXPECT_THAT(take_events(), ElementsAre("0:2", "0:3"));
}

TEST_F(FrameOrdererTest, JoinWaitsForAnIncompleteFirstKeyframe) {
  const auto keyframe = make_fragments(25, {.size_bytes = 300, .is_keyframe = true});
  add_fragment(make_fragments(26, {.size_bytes = 300})[0]);
  add_fragment(keyframe[1]);
  add_fragment(make_fragments(26, {.size_bytes = 300})[1]);
  EXPECT_THAT(take_events(), IsEmpty());
  add_fragment(keyframe[0]);
  EXPECT_THAT(take_events(), ElementsAre("0:25", "0:26"));
}

TEST_F(FrameOrdererTest, FirstKeyframeSkipsNothingAfterTheEndOfTheJoin) {
  orderer.end_join();
  add_frame(25);
  add_frame(27, {.is_keyframe = true});
  add_frame(26);
  EXPECT_THAT(take_events(), ElementsAre("0:25", "0:26", "0:27"));
}

TEST_F(FrameOrdererTest, OnlyTheFirstKeyframeSkipsMissingFrames) {
  add_fragment(make_fragments(25, {.size_bytes = 300})[1]);
  add_frame(27, {.is_keyframe = true});
  EXPECT_THAT(take_events(), ElementsAre("0:gap 25-25", "0:gap 26-26", "0:27"));
  add_frame(29, {.is_keyframe = true});
  EXPECT_THAT(take_events(), IsEmpty());
}

TEST_F(FrameOrdererTest, WatermarkKeepsItsPositionAndDelaysNothing) {
  start_at_keyframe();
  orderer.add_watermark({first_epoch, {2}, {5}, GapReason::overload}, now, now);
  add_frame(5);
  EXPECT_THAT(take_events(), IsEmpty());
  add_frame(1);
  EXPECT_THAT(take_events(), ElementsAre("0:1", "0:overload 2-4", "0:5"));
}

TEST_F(FrameOrdererTest, WatermarkRevealsALossAtTheEnd) {
  start_at_keyframe();
  orderer.add_watermark({first_epoch, {3}, {3}}, now, now);
  orderer.advance_time(orderer.get_next_wakeup());
  EXPECT_THAT(take_events(), ElementsAre("0:gap 1-2"));
  EXPECT_EQ(orderer.get_next_wakeup(), never);
}

TEST_F(FrameOrdererTest, ReturnsEachMissingRangeOnce) {
  start_at_keyframe();
  add_frame(3);
  add_fragment(make_fragments(5, {.size_bytes = 300})[0]);
  EXPECT_EQ(orderer.find_oldest_missing_time(), get_ingest_time(3));
  EXPECT_THAT(orderer.take_missing_ranges(get_ingest_time(4)), ElementsAre(FrameRange{{1}, 2}));
  EXPECT_THAT(orderer.take_missing_ranges(now), ElementsAre(FrameRange{{4}, 2}));
  EXPECT_EQ(orderer.find_oldest_missing_time(), never);
}

TEST_F(FrameOrdererTest, BoundsTheNumberOfWaitingFrames) {
  start_at_keyframe();
  for (uint64_t index = 0; index < FrameOrderer::max_slot_count; ++index) {
    add_frame(2 + index);
  }
  EXPECT_THAT(events, IsEmpty());
  add_frame(2 + FrameOrderer::max_slot_count);
  EXPECT_EQ(events.size(), FrameOrderer::max_slot_count + 2);
}

TEST(FrameOrdererPropertyTest, EmitsExactlyTheCompleteFramesUnderLossDuplicationAndReordering) {
  constexpr uint64_t frame_count = 60;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::multimap<TimePoint, FrameFragment> arrivals;
    std::vector<bool> is_complete(frame_count, true);
    for (uint64_t sequence = 1; sequence < frame_count; ++sequence) {
      for (const FrameFragment& fragment : make_fragments(sequence, {.size_bytes = sequence * 9})) {
        const uint64_t copy_count = random() % 10 == 0 ? 0 : 1 + random() % 2;
        is_complete[sequence] = is_complete[sequence] && copy_count > 0;
        for (uint64_t copy = 0; copy < copy_count; ++copy) {
          arrivals.emplace(get_ingest_time(sequence) + Duration(random() % 440'000), fragment);
        }
      }
    }
    std::vector<MediaEvent> events;
    FrameOrderer orderer(test_stream, events);
    const auto run_timers = [&](TimePoint end) {
      while (orderer.get_next_wakeup() < end) {
        orderer.advance_time(orderer.get_next_wakeup());
      }
    };
    orderer.add_frame(make_test_frame(0, start, {.size_bytes = 0, .is_keyframe = true}), start);
    orderer.add_watermark({first_epoch, {frame_count}, {frame_count}}, get_ingest_time(frame_count),
                          start);
    for (const auto& [time, fragment] : arrivals) {
      run_timers(time);
      orderer.add_fragment(fragment, get_ingest_time(fragment.sequence.value), time);
    }
    run_timers(never);

    std::vector<bool> is_delivered;
    for (const MediaEvent& event : events) {
      if (const auto* const gap = std::get_if<Gap>(&event)) {
        ASSERT_EQ(gap->first.value, is_delivered.size());
        is_delivered.resize(gap->last.value + 1, false);
      } else {
        const Frame& frame = *std::get<FramePtr>(event);
        const uint64_t sequence = frame.sequence.value;
        ASSERT_EQ(sequence, is_delivered.size());
        ASSERT_TRUE(frame.media.payload == SharedBytes(make_test_bytes(sequence, sequence * 9)));
        is_delivered.push_back(true);
      }
    }
    ASSERT_EQ(is_delivered, is_complete);
  }
}

}  // namespace
}  // namespace zephyr
