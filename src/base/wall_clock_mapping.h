#pragma once

#include <algorithm>

#include "base/time.h"

namespace zephyr {

/// Maps earlier readings of the wall clock to a monotonic clock, also those from before its last
/// step. Both clocks are given as durations since their epochs.
class WallClockMapping {
 public:
  /// `offset` is the wall time minus the monotonic time.
  explicit WallClockMapping(Duration offset) : offset_(offset), previous_offset_(offset) {}

  [[nodiscard]] bool is_step(Duration offset) const {
    return std::chrono::abs(offset - offset_) > max_reading_error;
  }

  void record_offset(Duration offset, Duration monotonic_now) {
    if (is_step(offset)) {
      previous_offset_ = offset_;
      step_time_ = monotonic_now;
    }
    offset_ = offset;
  }

  /// If `wall_time` fits either side of the step, takes the later time: a falsely early one would
  /// stay in the receiver's minimum of the path's delay.
  [[nodiscard]] Duration convert_reading(Duration wall_time, Duration monotonic_now) const {
    const Duration time_before_step = wall_time - previous_offset_;
    const Duration time_after_step = wall_time - offset_;
    const bool precedes_step =
        time_before_step <= step_time_ &&
        (time_before_step > time_after_step || time_after_step > monotonic_now + max_reading_error);
    return std::min(precedes_step ? time_before_step : time_after_step, monotonic_now);
  }

 private:
  /// The two clocks are not read at the same instant.
  static constexpr Duration max_reading_error = 1ms;

  Duration offset_;
  Duration previous_offset_;
  /// When the step was noticed.
  Duration step_time_ = Duration::min();
};

}  // namespace zephyr
