#include "wire/segment_timeline.h"

#include <gmock/gmock.h>

#include <random>

#include "base/publisher_timeline.h"

namespace zephyr {
namespace {

/// The decode order of x264's B-pyramid, in which picture 13 can be a keyframe.
constexpr std::array pyramid_order{0,  4,  2,  1,  3,  8,  6,  5,  7,  12, 10, 9,
                                   11, 13, 17, 15, 14, 16, 21, 19, 18, 20, 25, 23,
                                   22, 24, 29, 27, 26, 28, 33, 31, 30, 32};

/// Returns what a `PublisherTimeline` releases if the times step by `step` at picture `step_index`,
/// and the decode times show that step only after `delay`.
std::vector<MediaFrame> publish_reordered_step(Duration interval, int step_index, Duration step,
                                               Duration delay) {
  constexpr int reorder_depth = 2;
  const auto get_input_time = [&](int index) {
    return index * interval + (index >= step_index ? step : 0ms);
  };
  PublisherTimeline timeline;
  std::vector<MediaFrame> frames;
  const auto take_frames = [&](TimePoint now) {
    while (const std::optional<TimelineFrame> frame = timeline.take_frame(now)) {
      frames.push_back(frame->media);
    }
  };
  for (int index = 0; index < std::ssize(pyramid_order); ++index) {
    const Duration time = get_input_time(index - reorder_depth);
    const TimePoint now(index * interval + (index - reorder_depth >= step_index ? delay : 0ms));
    take_frames(now);
    timeline.add_frame(
        {{.decode_time = time, .composition_offset = get_input_time(pyramid_order[index]) - time},
         now});
  }
  take_frames(never);
  return frames;
}

std::vector<Duration> list_presentation_times(std::span<const MediaFrame> frames) {
  std::vector<Duration> times;
  for (const MediaFrame& frame : frames) {
    times.push_back(frame.decode_time + frame.composition_offset);
  }
  return times;
}

TEST(SegmentTimelineTest, RemovesAJumpThatOutlastedTheHoldOfTheLiveFrames) {
  for (const auto& [interval, delay] : {std::pair{40ms, 500ms}, {200ms, 0ms}}) {
    for (const Duration jump : {10s, 3600s, -10s}) {
      for (int jump_index = 5; jump_index <= 17; ++jump_index) {
        // Without the jump, the pictures after the delay are that much later.
        const std::vector<Duration> expected_times =
            list_presentation_times(publish_reordered_step(interval, jump_index, delay, delay));
        const std::vector<MediaFrame> frames =
            publish_reordered_step(interval, jump_index, jump, delay);
        for (const size_t start : {0, jump_index >= 13 ? 13 : 0}) {
          EXPECT_EQ(list_presentation_times(
                        normalize_segment_frames({frames.begin() + start, frames.end()})),
                    std::vector(expected_times.begin() + start, expected_times.end()))
              << "jump of " << to_seconds(jump) << " s at picture " << jump_index << " of "
              << interval.count() << " ms, in a segment from frame " << start;
        }
      }
    }
  }
}

TEST(SegmentTimelineTest, KeepsTheTimesAroundAPauseForAnyBoundariesOfTheSegment) {
  for (int pause_index = 5; pause_index <= 21; ++pause_index) {
    const std::vector<MediaFrame> frames = publish_reordered_step(40ms, pause_index, 10s, 10s);
    for (const size_t start : {0, 13}) {
      for (size_t end = start + 1; end <= frames.size(); ++end) {
        const std::vector<MediaFrame> segment(frames.begin() + start, frames.begin() + end);
        EXPECT_EQ(list_presentation_times(normalize_segment_frames(segment)),
                  list_presentation_times(segment))
            << "pause at picture " << pause_index << ", frames " << start << " to " << end;
      }
    }
  }
}

TEST(SegmentTimelineTest, KeepsTheTimesOfAnyVariableFrameRate) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<Duration> times{0s};
    for (Duration interval = 33ms; times.size() < pyramid_order.size() + 2;) {
      if (random() % 4 == 0) {
        interval = random() % 3 == 0 ? 1ms * static_cast<int>(1 + random() % 3000) : 33ms;
      }
      times.push_back(times.back() + interval);
    }
    // Without a delay of the decode times, B-frames have negative composition offsets.
    const size_t delay_count = 2 * (round % 2);
    std::vector<MediaFrame> frames;
    for (size_t index = 0; index < pyramid_order.size(); ++index) {
      const Duration time = times[index + 2 - delay_count];
      frames.push_back(
          {.decode_time = time, .composition_offset = times[pyramid_order[index] + 2] - time});
    }
    const size_t start = random() % 2 * 13;
    const size_t end = start + 1 + random() % (frames.size() - start);
    std::vector<MediaFrame> segment(frames.begin() + start, frames.begin() + end);
    const std::vector<Duration> expected_times = list_presentation_times(segment);
    remove_presentation_jumps(segment);
    ASSERT_EQ(list_presentation_times(segment), expected_times) << "round " << round;
  }
}

}  // namespace
}  // namespace zephyr
