#include "protocols/reordered_jump_filter.h"

namespace zephyr {
namespace {

constexpr Duration min_jump = 1s;
/// A pyramid of 16 B-frames.
constexpr int max_reordered_frame_count = 18;
constexpr size_t max_held_frame_count = 32;

Duration normalize_time(TimelineNormalizer& timeline, const IngestedFrame& frame, Duration time) {
  MediaFrame probe{.track = frame.media.track, .decode_time = time};
  timeline.normalize_frame(probe, frame.ingest_time);
  return probe.decode_time;
}

}  // namespace

std::vector<IngestedFrame> ReorderedJumpFilter::filter_frame(IngestedFrame frame) {
  const Duration time = frame.media.decode_time;
  const Duration offset = normalize_time(timeline_, frame, time) - time;
  bool is_held = !held_frames_.empty();
  if (frame.media.track == Track::video) {
    const Duration jump = std::exchange(video_offset_, offset) - offset;
    video_interval_ = time - std::exchange(video_time_, time).value_or(time);
    for (IngestedFrame& held : held_frames_) {
      if (jump > 0s && held.media.decode_time + held.media.composition_offset >= time) {
        held.media.composition_offset = std::max(held.media.composition_offset - jump, 0us);
      }
    }
    is_held = is_held ? video_interval_ < min_jump : has_presentation_jump(frame);
  }
  held_frames_.push_back(std::move(frame));
  return is_held && held_frames_.size() < max_held_frame_count ? std::vector<IngestedFrame>()
                                                               : release_frames();
}

bool ReorderedJumpFilter::has_presentation_jump(const IngestedFrame& frame) const {
  if (video_interval_ <= 0s ||
      frame.media.composition_offset <=
          std::max(min_jump, max_reordered_frame_count * video_interval_)) {
    return false;
  }
  const Duration time = frame.media.decode_time + frame.media.composition_offset;
  TimelineNormalizer timeline = timeline_;
  return normalize_time(timeline, frame, time) < time + video_offset_;
}

}  // namespace zephyr
