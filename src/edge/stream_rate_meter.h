#pragma once

#include <span>

#include "base/frame.h"

namespace zephyr {

/// What a stream demands of a downlink.
struct StreamRate {
  double bytes_per_second = 0;
  double keyframe_bytes = 0;
  /// Of a keyframe when it reaches this edge.
  Duration keyframe_age{};
  /// The expected ingest time of the next keyframe; `never` before the first one.
  TimePoint next_keyframe_time = never;

  /// The rate of another rendition whose bitrate is `factor` times this one.
  [[nodiscard]] StreamRate scale_by(double factor) const {
    return {bytes_per_second * factor, keyframe_bytes * factor, keyframe_age, next_keyframe_time};
  }
};

/// Measures a stream's `StreamRate`. Keyframes are counted apart, so that the result does not
/// depend on the position in the group of pictures.
class StreamRateMeter {
 public:
  /// Takes the stream's frames in delivery order.
  void record_frame(const Frame& frame, TimePoint now);
  /// Takes the frames from a keyframe through the last recorded one. Without a recorded keyframe,
  /// they replace the measurement.
  void record_group(std::span<const FramePtr> frames, TimePoint now);

  [[nodiscard]] StreamRate compute_rate() const;
  [[nodiscard]] double get_keyframe_bytes() const { return static_cast<double>(keyframe_bytes_); }
  /// True once the frames span enough time for an accurate rate.
  [[nodiscard]] bool is_settled() const { return previous_window_.start != never; }
  [[nodiscard]] TimePoint get_last_frame_time() const { return last_frame_time_; }

 private:
  /// Of the frames other than video keyframes.
  struct Window {
    TimePoint start = never;
    size_t byte_count = 0;
  };

  void record_keyframe(const Frame& frame, TimePoint now);

  Window window_;
  TimePoint last_frame_time_;
  Window previous_window_;
  size_t keyframe_bytes_ = 0;
  TimePoint keyframe_time_ = never;
  Duration keyframe_age_{};
  /// The last two. The longer one counts, since a requested keyframe shortens the other.
  Duration keyframe_interval_ = 2s;
  Duration previous_keyframe_interval_{};
};

}  // namespace zephyr
