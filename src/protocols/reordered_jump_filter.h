#pragma once

#include <vector>

#include "base/timeline_normalizer.h"

namespace zephyr {

struct IngestedFrame {
  FrameSequence sequence;
  MediaFrame media;
  TimePoint ingest_time;
};

/// Removes a timestamp jump from the composition offsets of reordered video frames. Their
/// presentation times jump a few frames before the decode times do, exactly as before a pause, so
/// the filter holds frames until `TimelineNormalizer` has told the two apart. Sans-I/O.
class ReorderedJumpFilter {
 public:
  /// The caller releases frames that have been held for this long.
  static constexpr Duration max_hold_time = 250ms;

  ReorderedJumpFilter() = default;
  /// `timeline` equals the one that the returned frames go to.
  explicit ReorderedJumpFilter(const TimelineNormalizer& timeline) : timeline_(timeline) {}

  /// Returns the frames to publish now, in order.
  std::vector<IngestedFrame> filter_frame(IngestedFrame frame);
  std::vector<IngestedFrame> release_frames() { return std::exchange(held_frames_, {}); }

  [[nodiscard]] size_t get_held_frame_count() const { return held_frames_.size(); }

 private:
  [[nodiscard]] bool has_presentation_jump(const IngestedFrame& frame) const;

  /// Gets the same frames as the one of the ingest node, and so predicts it.
  TimelineNormalizer timeline_;
  std::vector<IngestedFrame> held_frames_;
  /// The last video frame's decode time, what `timeline_` added to it, and the step before it.
  std::optional<Duration> video_time_;
  Duration video_offset_{};
  Duration video_interval_{};
  /// A lower rendition that reorders more frames can have `last_jump_` in this many further ones.
  int reordered_frame_count_ = 0;
  Duration last_jump_{};
};

}  // namespace zephyr
