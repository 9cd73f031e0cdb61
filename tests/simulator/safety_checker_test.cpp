#include "simulator/safety_checker.h"

#include <gmock/gmock.h>

#include "simulator/violates_promise.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

constexpr StreamId stream{7};
constexpr NodeId node{};
constexpr Epoch old_epoch{.generation = 1};
constexpr Epoch new_epoch{.generation = 2};
constexpr SegmentId segment_id{stream, 1, 0, 0};

class SafetyCheckerTest : public testing::Test {
 protected:
  SafetyCheckerTest() { checker_.check_acceptance(stream, old_epoch); }

  Frame send_frame(const Epoch& epoch, uint64_t sequence) {
    return {.stream = stream,
            .epoch = epoch,
            .sequence = {sequence},
            .media = {.payload = checker_.create_payload(stream, epoch, {sequence}, 8, 0s)}};
  }

  auto make_delivery(const Frame& frame, Duration time = 0s) {
    return [this, frame, time] { checker_.check_frame(node, frame, time); };
  }

  static SharedBytes encode_segment(const Frame& frame) {
    SegmentBuilder builder;
    EXPECT_TRUE(builder.try_add_frame(frame.media));
    return builder.encode_segment(segment_id);
  }

  SafetyChecker checker_;
};

TEST_F(SafetyCheckerTest, RejectsADuplicateAndAnUnreportedGap) {
  make_delivery(send_frame(old_epoch, 5))();
  EXPECT_THAT(make_delivery(send_frame(old_epoch, 5)), violates_promise("order"));
  EXPECT_THAT(make_delivery(send_frame(old_epoch, 7)), violates_promise("order"));
  checker_.check_gap(node, {stream, old_epoch, {6}, {6}});
  EXPECT_NO_THROW(make_delivery(send_frame(old_epoch, 7))());
}

TEST_F(SafetyCheckerTest, RejectsAGapThatNamesAnUnsentFrame) {
  make_delivery(send_frame(old_epoch, 0))();
  EXPECT_THAT([&] { checker_.check_gap(node, Gap(stream, old_epoch, {1}, {1})); },
              violates_promise("order"));
}

TEST_F(SafetyCheckerTest, RejectsAWatermarkThatHidesOrInventsAFrame) {
  const auto make_watermark = [&](uint64_t end) {
    return [this, end] {
      checker_.check_watermark(
          node, {stream, {old_epoch, {end}, {end}, GapReason::expired, SessionState::idle}}, 1s);
    };
  };
  make_delivery(send_frame(old_epoch, 0))();
  EXPECT_NO_THROW(make_watermark(1)());
  EXPECT_THAT(make_watermark(2), violates_promise("order"));
  send_frame(old_epoch, 1);
  EXPECT_THAT(make_watermark(1), violates_promise("deadline"));
  EXPECT_THAT(make_watermark(2), violates_promise("order"));
}

TEST_F(SafetyCheckerTest, RejectsAlteredAndLateFrames) {
  Frame frame = send_frame(old_epoch, 0);
  EXPECT_THAT(make_delivery(frame, 501ms), violates_promise("deadline"));
  frame.sequence = {1};
  EXPECT_THAT(make_delivery(frame), violates_promise("order"));
  frame.sequence = {0};
  frame.media.payload = frame.media.payload.get_slice(0, 4);
  EXPECT_THAT(make_delivery(frame), violates_promise("order"));
}

TEST_F(SafetyCheckerTest, RejectsWhatASupersededSessionSends) {
  const Frame earlier_frame = send_frame(old_epoch, 0);
  checker_.check_acceptance(stream, new_epoch);
  const Frame later_frame = send_frame(old_epoch, 1);
  EXPECT_THAT(make_delivery(later_frame), violates_promise("single_publisher"));
  EXPECT_THAT([&] { checker_.check_acknowledgement(segment_id, encode_segment(later_frame), 0s); },
              violates_promise("single_publisher"));
  make_delivery(send_frame(new_epoch, 0))();
  EXPECT_THAT(make_delivery(earlier_frame), violates_promise("order"));
  EXPECT_THAT([&] { checker_.check_acceptance(stream, old_epoch); },
              violates_promise("single_publisher"));
}

TEST_F(SafetyCheckerTest, RejectsAMissingOrDifferentSegment) {
  checker_.check_acknowledgement(segment_id, encode_segment(send_frame(old_epoch, 0)), 1s);
  ListingChecker& listings = checker_.get_listing_checker(stream);
  EXPECT_NO_THROW(listings.check_listing({}, 1s, 1s, /*allows_missing=*/false));
  EXPECT_THAT([&] { listings.check_listing({}, 2s, 2s, /*allows_missing=*/true); },
              violates_promise("durability"));
  EXPECT_NO_THROW(
      listings.check_listing({.missing_segments = {segment_id}}, 2s, 2s, /*allows_missing=*/true));
  EXPECT_THAT([&] { checker_.check_segment(segment_id, encode_segment(send_frame(old_epoch, 1))); },
              violates_promise("durability"));
}

}  // namespace
}  // namespace zephyr
