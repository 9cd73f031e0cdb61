#pragma once

#include "base/time.h"

namespace zephyr {

/// Finds the intervals in which a worker's thread did not run, to date the input that they delayed.
class PauseDetector {
 public:
  /// The thread calls `record_activity` more often than this, also while it is idle.
  static constexpr Duration min_pause_duration = 100ms;

  void record_activity(TimePoint now) {
    if (last_activity_time_ <= now - min_pause_duration) {
      pause_start_time_ = last_activity_time_;
      pause_end_time_ = now;
    }
    last_activity_time_ = now;
  }

  /// The start of a recent pause after `drained_time`, when a socket was last empty, or `never`.
  [[nodiscard]] TimePoint find_pause_start(TimePoint drained_time, TimePoint now) const {
    return drained_time < pause_end_time_ && now - pause_end_time_ < recovery_time
               ? pause_start_time_
               : never;
  }

 private:
  /// Every socket that holds data from a pause is read within this time after it.
  static constexpr Duration recovery_time = 250ms;

  TimePoint last_activity_time_ = never;
  TimePoint pause_start_time_ = TimePoint::min();
  TimePoint pause_end_time_ = TimePoint::min();
};

}  // namespace zephyr
