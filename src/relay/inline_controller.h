#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ewma.h"
#include "base/hold_timer.h"

namespace zephyr {

/// Decides when the control thread runs the edge workers itself, at a fixed interval. Under a
/// moderate load, separate threads spend most of their time on waking up for single frames; see
/// journal/inline-workers.md.
class InlineController {
 public:
  struct Usage {
    /// Since the start of the process. It includes the time of inline workers.
    Duration control_busy_time{};
    /// See `EdgeServer::get_message_count`.
    uint64_t message_count = 0;
    /// The sum of the workers' recent utilizations, in cores.
    double worker_utilization = 0;
    /// The parts of those times in which the threads recently waited for a CPU, in cores.
    double control_wait_ratio = 0;
    double worker_wait_ratio = 0;
    /// The backbone alone needs more than the control thread.
    bool has_shard_threads = false;
  };

  explicit InlineController(size_t worker_count);

  /// Call it in each iteration.
  void record_usage(const Usage& usage, TimePoint now);

  [[nodiscard]] bool is_inline() const { return is_inline_; }
  /// The control thread runs at the inline interval, also while the workers need their threads.
  [[nodiscard]] bool uses_fixed_interval() const { return uses_fixed_interval_; }

 private:
  /// Inline operation starts above this rate, and ends below half of it.
  double entry_messages_per_second_;
  bool is_inline_ = false;
  bool uses_fixed_interval_ = false;
  Ewma messages_per_second_;
  TimePoint sample_time_;
  Usage sample_usage_;
  HoldTimer switch_timer_;
  /// Until then, the worker threads are assumed to find no free core.
  TimePoint contention_end_ = TimePoint::min();
};

}  // namespace zephyr
