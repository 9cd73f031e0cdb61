#pragma once

#include <sys/types.h>

#include "base/time.h"

namespace zephyr {

/// Tells a thread that loops or is blocked within one iteration from one that merely gets no CPU.
class ThreadWatchdog {
 public:
  static constexpr Duration hang_timeout = 5s;

  /// Call it every `interval`. `progress` is `ShardLoop::get_progress`, and `cpu_time` what the
  /// thread has used since the previous call. A late call counts as one interval, so a pause of the
  /// whole process is no hang.
  void check_thread(pid_t thread_id, uint64_t progress, Duration cpu_time, Duration interval);

  /// The thread has been in one iteration since the previous check.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  [[nodiscard]] bool is_hung() const { return hang_duration_ >= hang_timeout; }

 private:
  uint64_t progress_ = 0;
  bool is_stalled_ = false;
  Duration hang_duration_{};
};

}  // namespace zephyr
