#include "protocols/reordered_jump_filter.h"

namespace zephyr {
namespace {

constexpr Duration min_jump = 1s;
/// A pyramid of 16 B-frames.
constexpr int max_reordered_frame_count = 18;
constexpr size_t max_held_frame_count = 32;
/// FLV rounds times to milliseconds.
constexpr Duration rounding_tolerance = 2ms;

Duration normalize_time(TimelineNormalizer& timeline, const IngestedFrame& frame, Duration time) {
  MediaFrame probe{.track = frame.media.track, .decode_time = time};
  timeline.normalize_frame(probe, frame.ingest_time);
  return probe.decode_time;
}

Duration get_max_ordinary_offset(Duration frame_interval) {
  return std::max(min_jump, max_reordered_frame_count * frame_interval);
}

Duration get_max_composition_offset(const MediaFrame& frame) {
  Duration offset = frame.composition_offset;
  for (size_t index = 0; frame.lower_renditions && index < frame.lower_renditions->size();
       ++index) {
    offset = std::max(offset, (*frame.lower_renditions)[index].composition_offset);
  }
  return offset;
}

void remove_jump_from_lower_renditions(MediaFrame& frame, Duration jump) {
  if (!frame.lower_renditions) {
    return;
  }
  auto lower_frames = std::make_shared<std::vector<MediaFrame>>(*frame.lower_renditions);
  for (MediaFrame& lower : *lower_frames) {
    if (lower.composition_offset + rounding_tolerance >= jump) {
      lower.composition_offset = std::max(lower.composition_offset - jump, 0us);
    }
  }
  frame.lower_renditions = std::move(lower_frames);
}

}  // namespace

std::vector<IngestedFrame> ReorderedJumpFilter::filter_frame(IngestedFrame frame) {
  const Duration time = frame.media.decode_time;
  const Duration offset = normalize_time(timeline_, frame, time) - time;
  bool is_held = !held_frames_.empty();
  if (frame.media.track == Track::video) {
    const Duration jump = std::exchange(video_offset_, offset) - offset;
    // An ordinary composition offset could exceed a smaller jump.
    if (jump > get_max_ordinary_offset(video_interval_)) {
      last_jump_ = jump;
      reordered_frame_count_ = max_reordered_frame_count;
      for (IngestedFrame& held : held_frames_) {
        remove_jump_from_lower_renditions(held.media, jump);
      }
    }
    if (reordered_frame_count_ > 0) {
      --reordered_frame_count_;
      remove_jump_from_lower_renditions(frame.media, last_jump_);
    }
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
  const Duration offset = get_max_composition_offset(frame.media);
  if (video_interval_ <= 0s || offset <= get_max_ordinary_offset(video_interval_)) {
    return false;
  }
  const Duration time = frame.media.decode_time + offset;
  TimelineNormalizer timeline = timeline_;
  return normalize_time(timeline, frame, time) < time + video_offset_;
}

}  // namespace zephyr
