#pragma once

#include "base/time.h"

namespace zephyr {

/// Predicts the next keyframe of an encoder that has a fixed keyframe interval.
class KeyframeSchedule {
 public:
  void record_keyframe(TimePoint now) {
    const Duration interval = last_time_ == never ? Duration::zero() : now - last_time_;
    const bool is_regular = std::chrono::abs(interval - last_interval_) < interval / 10;
    next_time_ = is_regular ? now + interval : never;
    last_interval_ = interval;
    last_time_ = now;
  }

  /// `never` if the last two intervals differed or the keyframe is overdue.
  [[nodiscard]] TimePoint predict_next_keyframe(TimePoint now) const {
    return now - last_interval_ / 20 > next_time_ ? never : next_time_;
  }

  [[nodiscard]] Duration get_last_interval() const { return last_interval_; }

  [[nodiscard]] bool has_keyframe_since(TimePoint time) const {
    return last_time_ != never && last_time_ >= time;
  }

 private:
  TimePoint last_time_ = never;
  Duration last_interval_{};
  TimePoint next_time_ = never;
};

}  // namespace zephyr
