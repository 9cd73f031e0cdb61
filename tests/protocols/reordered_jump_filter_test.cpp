#include "protocols/reordered_jump_filter.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReorderedJumpFilterTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_THAT(filter_frame(0ms, 80ms, 0ms), ElementsAre(80)); }

  /// Returns the composition offsets of the released frames, in milliseconds.
  std::vector<int64_t> filter_frame(Duration time, Duration offset, Duration arrival_time) {
    std::vector<int64_t> offsets_ms;
    for (const IngestedFrame& frame : filter_.filter_frame(
             {.media = {.track = Track::video, .decode_time = time, .composition_offset = offset},
              .ingest_time = TimePoint(arrival_time)})) {
      offsets_ms.push_back(frame.media.composition_offset / 1ms);
    }
    return offsets_ms;
  }

  /// The same for the offsets of a lower rendition, whose main frames are not reordered.
  std::vector<int64_t> filter_lower_frame(Duration time, Duration offset, Duration arrival_time) {
    MediaFrame media{.track = Track::video, .decode_time = time};
    media.lower_renditions =
        std::make_shared<std::vector<MediaFrame>>(1, MediaFrame{.composition_offset = offset});
    std::vector<int64_t> offsets_ms;
    for (const IngestedFrame& frame :
         filter_.filter_frame({.media = media, .ingest_time = TimePoint(arrival_time)})) {
      offsets_ms.push_back(frame.media.lower_renditions->front().composition_offset / 1ms);
    }
    return offsets_ms;
  }

  ReorderedJumpFilter filter_;
};

TEST_F(ReorderedJumpFilterTest, RemovesJumpFromFramesThatArePresentedAfterIt) {
  EXPECT_THAT(filter_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(filter_frame(80ms, 40ms, 80ms), IsEmpty());
  EXPECT_THAT(filter_frame(10'120ms, 80ms, 120ms), ElementsAre(120, 40, 80));
}

TEST_F(ReorderedJumpFilterTest, RemovesJumpFromLowerRendition) {
  EXPECT_THAT(filter_lower_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(filter_lower_frame(80ms, 40ms, 80ms), IsEmpty());
  EXPECT_THAT(filter_lower_frame(10'120ms, 80ms, 120ms), ElementsAre(120, 40, 80));
}

TEST_F(ReorderedJumpFilterTest, RemovesJumpFromLowerRenditionWithLongerReordering) {
  EXPECT_THAT(filter_lower_frame(10'040ms, 10'120ms, 40ms), ElementsAre(120));
  EXPECT_THAT(filter_lower_frame(10'080ms, 10'000ms, 80ms), ElementsAre(0));
  EXPECT_THAT(filter_lower_frame(10'120ms, 80ms, 120ms), ElementsAre(80));
}

TEST_F(ReorderedJumpFilterTest, KeepsOffsetsOfLowerRenditionBeforePause) {
  EXPECT_THAT(filter_lower_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(filter_lower_frame(10'080ms, 80ms, 10'080ms), ElementsAre(10'120, 80));
}

TEST_F(ReorderedJumpFilterTest, KeepsOffsetsBeforePause) {
  EXPECT_THAT(filter_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(filter_frame(10'080ms, 80ms, 10'080ms), ElementsAre(10'120, 80));
}

TEST_F(ReorderedJumpFilterTest, HoldsNoFrameThatArrivesAfterPause) {
  EXPECT_THAT(filter_frame(40ms, 10'120ms, 10'160ms), ElementsAre(10'120));
}

TEST_F(ReorderedJumpFilterTest, HoldsNoFrameAtLowFrameRate) {
  EXPECT_THAT(filter_frame(1s, 5s, 1s), ElementsAre(5000));
}

}  // namespace
}  // namespace zephyr
