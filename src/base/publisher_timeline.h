#pragma once

#include <vector>

#include "base/timeline_normalizer.h"

namespace zephyr {

struct TimelineFrame {
  MediaFrame media;
  TimePoint arrival_time;
  /// For the caller; the timeline does not read it.
  FrameSequence sequence;
};

/// Owns the timestamps of one publisher: the decode and presentation times of both tracks and all
/// renditions. Each session has one, at the first place that sees all its frames.
///
/// With B-frames, the presentation times jump a few frames before the decode times do, exactly as
/// they do before a pause. The timeline holds the frames from there until the decode times show
/// which of the two it is. Sans-I/O.
class PublisherTimeline {
 public:
  /// A longer hold would expire the frames before every real pause.
  static constexpr Duration max_hold_time = 250ms;

  PublisherTimeline() = default;
  /// See `TimelineNormalizer`.
  explicit PublisherTimeline(Duration max_forward_step) : decode_times_(max_forward_step) {}

  /// Takes every frame, in publish order. Call `take_frame` until it is empty afterwards.
  void add_frame(TimelineFrame frame);
  /// Returns the next frame, unless it is held. `never` ends a hold.
  std::optional<TimelineFrame> take_frame(TimePoint now);

  /// Replaces both functions for a caller that cannot hold frames. A jump then stays in the
  /// presentation times that precede it in decode order.
  void normalize_frame(MediaFrame& frame, TimePoint arrival_time);

  /// When `take_frame` returns the held frames; empty if there are none.
  [[nodiscard]] std::optional<TimePoint> get_release_time() const { return release_time_; }
  /// The greatest normalized decode time; empty before the first frame.
  [[nodiscard]] std::optional<Duration> get_newest_time() const {
    return decode_times_.get_newest_time();
  }

 private:
  /// What `decode_times_` has removed from a step of the video's decode times.
  struct Jump {
    /// Negative for a reset.
    Duration size{};
    /// How many further frames can have it in the composition offset of a rendition.
    int remaining_frame_count = 0;
  };

  /// Updates the held frames too, if `frame` shows a jump.
  void normalize_video_frame(MediaFrame& frame, Duration input_time);
  /// Removes `last_jump_` from the composition offsets that contain it, in every rendition.
  void remove_jump(MediaFrame& frame) const;
  [[nodiscard]] bool has_presentation_jump(const MediaFrame& frame) const;
  /// Reordering alone explains composition offsets up to this.
  [[nodiscard]] Duration get_max_reordering_delay() const;

  TimelineNormalizer decode_times_;
  std::vector<TimelineFrame> frames_;
  std::optional<TimePoint> release_time_;
  /// The last video frame's decode time before normalization, and the step before it.
  std::optional<Duration> video_input_time_;
  Duration video_interval_{};
  /// What `decode_times_` added to `video_input_time_`.
  Duration video_offset_{};
  Jump last_jump_;
};

}  // namespace zephyr
