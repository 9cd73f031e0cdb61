#pragma once

#include <algorithm>

#include "base/time.h"

namespace zephyr {

/// A rate limit (GCRA) on advertisements: one per `interval`, after a burst.
class OriginationBudget {
 public:
  explicit OriginationBudget(int burst_count) : burst_count_(burst_count) {}

  /// An origination before `get_due_time` postpones the next one by `interval` at most.
  void record_origination(Duration interval, TimePoint now) {
    due_time_ = std::clamp(due_time_, now - burst_count_ * interval, now) + interval;
  }

  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }

 private:
  int burst_count_;
  TimePoint due_time_ = TimePoint::min();
};

}  // namespace zephyr
