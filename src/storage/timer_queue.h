#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/time.h"

namespace zephyr::storage {

/// One-shot callbacks in virtual time. Equal times fire in scheduling order.
class TimerQueue {
 public:
  using Callback = std::function<void(TimePoint now)>;
  /// The default value names no timer.
  using TimerId = std::pair<TimePoint, uint64_t>;

  TimerId schedule_timer(TimePoint time, Callback callback) {
    return timers_.emplace(TimerId{time, ++timer_count_}, std::move(callback)).first->first;
  }

  /// Does nothing if the timer has fired.
  void cancel_timer(const TimerId& id) { timers_.erase(id); }

  void advance_time(TimePoint now) {
    while (get_next_wakeup() <= now) {
      const Callback callback = std::move(timers_.begin()->second);
      timers_.erase(timers_.begin());
      callback(now);
    }
  }

  [[nodiscard]] TimePoint get_next_wakeup() const {
    return timers_.empty() ? never : timers_.begin()->first.first;
  }

 private:
  absl::btree_map<TimerId, Callback> timers_;
  uint64_t timer_count_ = 0;
};

}  // namespace zephyr::storage
