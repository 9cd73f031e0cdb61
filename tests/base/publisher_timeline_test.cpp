#include "base/publisher_timeline.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PublisherTimelineTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_THAT(add_frame(0ms, 80ms, 0ms), ElementsAre(80)); }

  /// Returns the composition offsets of the released frames' lowest rendition, in milliseconds.
  std::vector<int64_t> take_offsets(Duration time) {
    std::vector<int64_t> offsets_ms;
    while (const std::optional<TimelineFrame> frame = timeline_.take_frame(TimePoint(time))) {
      const MediaFrame& media = frame->media;
      offsets_ms.push_back(
          (media.lower_renditions ? media.lower_renditions->back() : media).composition_offset /
          1ms);
    }
    return offsets_ms;
  }

  std::vector<int64_t> add_frame(Duration time, Duration offset, Duration arrival_time) {
    timeline_.add_frame(
        {{.decode_time = time, .composition_offset = offset}, TimePoint(arrival_time)});
    return take_offsets(arrival_time);
  }

  /// `offset` belongs to a lower rendition, whose main frames are not reordered.
  std::vector<int64_t> add_lower_frame(Duration time, Duration offset, Duration arrival_time) {
    MediaFrame media{.decode_time = time};
    media.lower_renditions =
        std::make_shared<std::vector<MediaFrame>>(1, MediaFrame{.composition_offset = offset});
    timeline_.add_frame({media, TimePoint(arrival_time)});
    return take_offsets(arrival_time);
  }

  PublisherTimeline timeline_;
};

TEST_F(PublisherTimelineTest, RemovesJumpFromFramesThatArePresentedAfterIt) {
  EXPECT_THAT(add_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(add_frame(80ms, 40ms, 80ms), IsEmpty());
  EXPECT_THAT(add_frame(10'120ms, 80ms, 120ms), ElementsAre(120, 40, 80));
}

TEST_F(PublisherTimelineTest, RemovesResetFromFramesThatArePresentedAfterIt) {
  EXPECT_THAT(add_frame(40ms, -9880ms, 40ms), IsEmpty());
  EXPECT_THAT(add_frame(80ms, 40ms, 80ms), IsEmpty());
  EXPECT_THAT(add_frame(-9880ms, 80ms, 120ms), ElementsAre(120, 40, 80));
}

TEST_F(PublisherTimelineTest, RemovesJumpFromLowerRendition) {
  EXPECT_THAT(add_lower_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(add_lower_frame(80ms, 40ms, 80ms), IsEmpty());
  EXPECT_THAT(add_lower_frame(10'120ms, 80ms, 120ms), ElementsAre(120, 40, 80));
}

TEST_F(PublisherTimelineTest, RemovesJumpFromLowerRenditionWithLongerReordering) {
  EXPECT_THAT(add_lower_frame(10'040ms, 10'120ms, 40ms), ElementsAre(120));
  EXPECT_THAT(add_lower_frame(10'080ms, 10'000ms, 80ms), ElementsAre(0));
  EXPECT_THAT(add_lower_frame(10'120ms, 80ms, 120ms), ElementsAre(80));
}

TEST_F(PublisherTimelineTest, KeepsOffsetsOfLowerRenditionBeforePause) {
  EXPECT_THAT(add_lower_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(add_lower_frame(10'080ms, 80ms, 10'080ms), ElementsAre(10'120, 80));
}

TEST_F(PublisherTimelineTest, KeepsOffsetsBeforePause) {
  EXPECT_THAT(add_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_THAT(add_frame(10'080ms, 80ms, 10'080ms), ElementsAre(10'120, 80));
}

TEST_F(PublisherTimelineTest, EndsHoldAtItsTimeLimit) {
  EXPECT_THAT(add_frame(40ms, 10'120ms, 40ms), IsEmpty());
  EXPECT_EQ(timeline_.get_release_time(), TimePoint(290ms));
  EXPECT_THAT(take_offsets(289ms), IsEmpty());
  EXPECT_THAT(take_offsets(290ms), ElementsAre(10'120));
  EXPECT_FALSE(timeline_.get_release_time());
}

TEST_F(PublisherTimelineTest, EndsHoldAtItsFrameLimit) {
  EXPECT_THAT(add_frame(40ms, 10'120ms, 40ms), IsEmpty());
  for (int count = 2; count < 32; ++count) {
    ASSERT_THAT(add_frame(40ms + count * 1ms, 0ms, 40ms), IsEmpty());
  }
  EXPECT_EQ(add_frame(80ms, 0ms, 40ms).size(), 32);
}

TEST_F(PublisherTimelineTest, HoldsNoFrameThatArrivesAfterPause) {
  EXPECT_THAT(add_frame(40ms, 10'120ms, 10'160ms), ElementsAre(10'120));
}

TEST_F(PublisherTimelineTest, HoldsNoFrameAtLowFrameRate) {
  EXPECT_THAT(add_frame(1s, 5s, 1s), ElementsAre(5000));
}

TEST(PublisherTimelineJumpTest, RestoresEveryPresentationTimeForAnyPositionOfTheJump) {
  constexpr Duration interval = 40ms;
  constexpr int reorder_depth = 2;
  // The decode order of x264's B-pyramid.
  constexpr std::array picture_indexes{0, 4, 2, 1, 3, 8, 6, 5, 7, 12, 10, 9, 11, 16, 14, 13, 15};
  for (const Duration jump : {2'000ms, 3'600'000ms, -2'000ms, -3'600'000ms}) {
    for (int jump_index = 5; jump_index <= 12; ++jump_index) {
      const auto get_input_time = [&](int index) {
        return index * interval + (index >= jump_index ? jump : 0ms);
      };
      PublisherTimeline timeline;
      std::vector<int> presented_indexes;
      for (int index = 0; index < std::ssize(picture_indexes); ++index) {
        const Duration time = get_input_time(index - reorder_depth);
        const TimePoint now(index * interval);
        timeline.add_frame({{.decode_time = time,
                             .composition_offset = get_input_time(picture_indexes[index]) - time},
                            now});
        while (const std::optional<TimelineFrame> frame = timeline.take_frame(now)) {
          presented_indexes.push_back(static_cast<int>(
              (frame->media.decode_time + frame->media.composition_offset) / interval));
        }
      }
      EXPECT_THAT(presented_indexes, testing::ElementsAreArray(picture_indexes))
          << "jump of " << to_seconds(jump) << " s at picture " << jump_index;
    }
  }
}

}  // namespace
}  // namespace zephyr
