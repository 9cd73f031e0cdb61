#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/time.h"

namespace zephyr {

/// Timers in the order of their times, then of their keys. Both together identify a timer.
template <typename Key>
class TimerQueue {
 public:
  struct Timer {
    TimePoint time;
    Key key;

    auto operator<=>(const Timer&) const = default;
  };

  void add_timer(TimePoint time, const Key& key) { timers_.insert({time, key}); }

  /// Does nothing if there is no such timer.
  void cancel_timer(TimePoint time, const Key& key) { timers_.erase(Timer{time, key}); }

  /// Replaces the timer of `key` at `time`, if any, by one at `new_time`, and updates `time`.
  void move_timer(TimePoint& time, TimePoint new_time, const Key& key) {
    cancel_timer(time, key);
    time = new_time;
    add_timer(time, key);
  }

  /// Removes and returns the earliest timer if its time is at most `now`.
  std::optional<Timer> pop_due_timer(TimePoint now) {
    if (!has_due_timer(now)) {
      return std::nullopt;
    }
    const Timer timer = *timers_.begin();
    timers_.erase(timers_.begin());
    return timer;
  }

  /// `never` without a timer.
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return timers_.empty() ? never : timers_.begin()->time;
  }

  [[nodiscard]] const absl::btree_set<Timer>& get_timers() const { return timers_; }

 private:
  [[nodiscard]] bool has_due_timer(TimePoint now) const {
    return !timers_.empty() && timers_.begin()->time <= now;
  }

  absl::btree_set<Timer> timers_;
};

}  // namespace zephyr
