#include "edge/ingest_budget.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::HasSubstr;

class IngestBudgetTest : public testing::Test {
 protected:
  static MediaFrame make_keyframe(size_t record_bytes) {
    return {
        .is_keyframe = true,
        .configuration = std::make_shared<CodecConfiguration>(Codec::h264, Bytes(record_bytes))};
  }

  /// Charges copies of `frame`, whose decode times are `step` apart, all at `now_`. Returns how
  /// many of `max_count` were admitted.
  size_t charge_frames(MediaFrame frame, size_t input_bytes, Duration step, size_t max_count) {
    for (size_t count = 0; count < max_count; ++count) {
      frame.decode_time = decode_times_[std::to_underlying(frame.track)] += step;
      if (result_ = budget_.charge_frame(frame, input_bytes, std::nullopt, now_); !result_) {
        return count;
      }
    }
    return max_count;
  }

  static constexpr StreamId stream{1};
  IngestDebtTable debts_;
  IngestBudget budget_{debts_, stream};
  TimePoint now_{1h};
  std::array<Duration, 2> decode_times_{};
  Result<void> result_;
};

TEST_F(IngestBudgetTest, NeverPausesSmallestRealFramesAtHighestRates) {
  // A black picture with x265's record, as all-intra video at 240 fps, and silent 2.5 ms Opus.
  for (int second = 0; second < 300; ++second, now_ += 1s) {
    ASSERT_EQ(charge_frames(make_keyframe(2500), 50, Duration(1s) / 240, 240), 240);
    ASSERT_EQ(charge_frames({.track = Track::audio}, 1, 2500us, 400), 400);
    ASSERT_LE(budget_.get_resume_time(), now_);
  }
}

TEST_F(IngestBudgetTest, NeverPausesUploadOfOrdinaryFrames) {
  for (int group = 0; group < 10'000; ++group) {
    ASSERT_EQ(charge_frames(make_keyframe(2500), 10'000, 40ms, 1), 1);
    ASSERT_EQ(charge_frames({}, 300, 40ms, 49), 49);
  }
  EXPECT_LE(budget_.get_resume_time(), now_);
}

TEST_F(IngestBudgetTest, AdmitsStillPictureAtLowFrameRateWithoutKeyframes) {
  ASSERT_EQ(charge_frames(make_keyframe(2500), 500, 5s, 1), 1);
  for (int count = 0; count < 100'000; ++count, now_ += 5s) {
    ASSERT_EQ(charge_frames({}, 10, 5s, 1), 1);
  }
}

TEST_F(IngestBudgetTest, PausesAndThenRefusesBurstOfEmptyFrames) {
  // Five minutes of 240 fps and 2.5 ms Opus.
  ASSERT_EQ(charge_frames({}, 1, 1500us, 192'000), 192'000);
  EXPECT_GT(budget_.get_resume_time(), now_ + 10s);
  EXPECT_LT(charge_frames({}, 1, 0s, 100'000), 100'000);
  EXPECT_TRUE(result_.error().is_temporary);
  EXPECT_THAT(result_.error().message, HasSubstr("15625 small frames"));
}

TEST_F(IngestBudgetTest, RefusesRepeatedRecordsAtAnyRate) {
  size_t count = 0;
  for (; count < 1000 && charge_frames(make_keyframe(65'000), 12, 1s, 1) == 1; ++count) {
    now_ += 1s;
  }
  EXPECT_EQ(count, 32);
  EXPECT_FALSE(result_.error().is_temporary);
}

TEST_F(IngestBudgetTest, ChargesRecordsOfSegmentsWithoutKeyframe) {
  ASSERT_EQ(charge_frames(make_keyframe(65'000), 12, 1s, 1), 1);
  EXPECT_LT(charge_frames({}, 12, 1s, 1000), 100);
}

TEST_F(IngestBudgetTest, ChargesSegmentsThatThePublisherOrItsRecordsStart) {
  uint32_t index = 0;
  while (index < 100'000 && budget_.charge_frame({}, 30, SegmentPosition{index}, now_)) {
    ++index;
  }
  EXPECT_LT(index, 8000);
  now_ += 1min;
  size_t count = 0;
  while (count < 100'000 && charge_frames(make_keyframe(20 + count % 2), 30, 0s, 1) == 1) {
    ++count;
  }
  EXPECT_LT(count, 8000);
}

TEST_F(IngestBudgetTest, ReconnectKeepsDebtOfItsStreamOnly) {
  charge_frames({}, 1, 0s, 200'000);
  IngestBudget successor(debts_, stream);
  successor.inherit_debt(now_);
  successor.inherit_debt(now_);
  EXPECT_LE(std::chrono::abs(successor.get_resume_time() - budget_.get_resume_time()), 250ms);
  EXPECT_EQ(debts_.get_debt(StreamId{2}, now_), 0s);
  EXPECT_EQ(debts_.get_debt(stream, now_ + IngestBudget::max_debt), 0s);
}

}  // namespace
}  // namespace zephyr
