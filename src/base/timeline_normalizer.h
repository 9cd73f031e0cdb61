#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/frame.h"

namespace zephyr {

/// Makes one publisher's decode times continuous. Each track's times rise strictly. A jump or a
/// reset is replaced by the time that really passed, with one offset for both tracks. Times that
/// are already continuous, including those after a pause, stay unchanged. It is a part of
/// `PublisherTimeline`; by itself it serves the readers of recordings.
class TimelineNormalizer {
 public:
  TimelineNormalizer() = default;
  /// A forward step is a jump if it exceeds the elapsed time by more than `max_forward_step`.
  explicit TimelineNormalizer(Duration max_forward_step) : max_forward_step_(max_forward_step) {}

  /// Rewrites `frame.decode_time`. Takes every frame, in publish order.
  void normalize_frame(MediaFrame& frame, TimePoint arrival_time);

  /// The greatest normalized time; empty before the first frame.
  [[nodiscard]] std::optional<Duration> get_newest_time() const {
    return last_arrival_time_ ? std::optional(newest_time_) : std::nullopt;
  }
  /// At the last arrival, a later normalized time would have been a jump.
  [[nodiscard]] Duration get_max_time() const { return clock_time_ + lead_ + max_forward_step_; }

 private:
  struct TrackState {
    /// Added to the publisher's times.
    Duration offset{};
    /// The last frame's decode time, before and after normalization.
    Duration input_time{};
    Duration output_time{};
    Duration frame_interval{};
    /// How far the last frame was behind `newest_time_`.
    Duration lag{};
    /// The input time before the last long forward step, and when that step arrived.
    std::optional<std::pair<Duration, TimePoint>> step_origin;
  };

  /// Returns the offset for a frame of `track`, which has started.
  [[nodiscard]] Duration select_offset(const TrackState& track, Duration other_offset,
                                       Duration input_time, Duration elapsed) const;
  /// True if `input_time` continues the times from before the last forward step of `track`.
  [[nodiscard]] bool reverts_forward_step(const TrackState& track, Duration input_time) const;
  /// True if the first frame after a track's start or change of offset can have `time`.
  [[nodiscard]] bool is_within_track_skew(Duration time) const;
  /// Returns the offset that places `input_time` after every earlier frame.
  [[nodiscard]] Duration compute_new_offset(Duration input_time, Duration step) const;

  Duration max_forward_step_ = 1s;
  std::array<std::optional<TrackState>, 2> tracks_;
  std::optional<TimePoint> last_arrival_time_;
  /// The greatest normalized time.
  Duration newest_time_{};
  /// The normalized time that a frame would have now if nothing delayed it. It keeps running while
  /// an uplink stalls, so frames that the encoder dropped meanwhile are not taken for a jump.
  Duration clock_time_{};
  /// How far the publisher has run ahead of real time, which shortens its pauses by as much.
  Duration lead_{};
  /// When frames resumed after the last silence, and `newest_time_` plus that silence.
  std::optional<std::pair<TimePoint, Duration>> resumption_;
};

}  // namespace zephyr
