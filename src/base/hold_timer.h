#pragma once

#include <algorithm>

#include "base/time.h"

namespace zephyr {

/// Tells whether a sampled condition has been true without interruption for a delay.
class HoldTimer {
 public:
  explicit HoldTimer(Duration delay) : delay_(delay) {}

  /// Returns true if every sample of the last `delay` was true, and then starts anew.
  bool record_sample(bool is_true, TimePoint now) {
    start_time_ = is_true ? std::min(start_time_, now) : never;
    const bool has_elapsed = start_time_ <= now - delay_;
    start_time_ = has_elapsed ? never : start_time_;
    return has_elapsed;
  }

 private:
  Duration delay_;
  TimePoint start_time_ = never;
};

}  // namespace zephyr
