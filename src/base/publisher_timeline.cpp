#include "base/publisher_timeline.h"

#include <algorithm>

namespace zephyr {
namespace {

constexpr Duration min_jump = 1s;
/// A pyramid of 16 B-frames.
constexpr int max_reordered_frame_count = 18;
/// A hold ends at this many frames.
constexpr size_t max_held_frame_count = 32;

std::span<const MediaFrame> get_lower_frames(const MediaFrame& frame) {
  return frame.lower_renditions ? *frame.lower_renditions : std::span<const MediaFrame>();
}

}  // namespace

void PublisherTimeline::add_frame(TimelineFrame frame) {
  normalize_frame(frame.media, frame.arrival_time);
  if (frame.media.track == Track::video && !release_time_ && has_presentation_jump(frame.media)) {
    release_time_ = frame.arrival_time + max_hold_time;
  }
  frames_.push_back(std::move(frame));
  if (frames_.size() >= max_held_frame_count) {
    release_time_.reset();
  }
}

std::optional<TimelineFrame> PublisherTimeline::take_frame(TimePoint now) {
  if (frames_.empty() || (release_time_ && now < *release_time_)) {
    return std::nullopt;
  }
  release_time_.reset();
  TimelineFrame frame = std::move(frames_.front());
  frames_.erase(frames_.begin());
  return frame;
}

void PublisherTimeline::normalize_frame(MediaFrame& frame, TimePoint arrival_time) {
  const Duration input_time = frame.decode_time;
  decode_times_.normalize_frame(frame, arrival_time);
  if (frame.track == Track::video) {
    normalize_video_frame(frame, input_time);
  }
}

void PublisherTimeline::normalize_video_frame(MediaFrame& frame, Duration input_time) {
  const Duration offset = frame.decode_time - input_time;
  const Duration jump = std::exchange(video_offset_, offset) - offset;
  const Duration step =
      input_time - std::exchange(video_input_time_, input_time).value_or(input_time);
  if (std::chrono::abs(step) >= min_jump) {
    release_time_.reset();
  }
  if (std::chrono::abs(jump) >= min_jump && step != 0s) {
    last_jump_ = {jump, max_reordered_frame_count};
    for (TimelineFrame& held_frame : frames_) {
      remove_jump(held_frame.media);
    }
  } else {
    video_interval_ = step;
  }
  if (last_jump_.remaining_frame_count > 0) {
    --last_jump_.remaining_frame_count;
    remove_jump(frame);
  }
}

void PublisherTimeline::remove_jump(MediaFrame& frame) const {
  const auto correct_offset = [this](MediaFrame& picture) {
    const Duration offset = picture.composition_offset;
    const Duration corrected_offset = offset - last_jump_.size;
    if ((offset > get_max_reordering_delay() || offset < -min_jump) &&
        std::chrono::abs(corrected_offset) < std::chrono::abs(offset)) {
      picture.composition_offset = std::max(corrected_offset, Duration::zero());
    }
  };
  correct_offset(frame);
  if (frame.lower_renditions) {
    auto lower_frames = std::make_shared<std::vector<MediaFrame>>(*frame.lower_renditions);
    std::ranges::for_each(*lower_frames, correct_offset);
    frame.lower_renditions = std::move(lower_frames);
  }
}

bool PublisherTimeline::has_presentation_jump(const MediaFrame& frame) const {
  const auto has_jump = [&](const MediaFrame& picture) {
    const Duration offset = picture.composition_offset;
    return offset < -min_jump || (offset > get_max_reordering_delay() &&
                                  frame.decode_time + offset > decode_times_.get_max_time());
  };
  return video_interval_ > 0s &&
         (has_jump(frame) || std::ranges::any_of(get_lower_frames(frame), has_jump));
}

Duration PublisherTimeline::get_max_reordering_delay() const {
  return std::max(min_jump, max_reordered_frame_count * video_interval_);
}

}  // namespace zephyr
