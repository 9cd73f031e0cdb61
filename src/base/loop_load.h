#pragma once

#include <algorithm>

#include "base/time.h"

namespace zephyr {

/// One sample of a `LoopMonitor`, or the worst values of several threads' samples.
struct LoopLoad {
  void merge_worst(const LoopLoad& other) {
    utilization = std::max(utilization, other.utilization);
    cpu_wait_ratio = std::max(cpu_wait_ratio, other.cpu_wait_ratio);
    running_ratio = std::max(running_ratio, other.running_ratio);
    queue_delay = std::max(queue_delay, other.queue_delay);
    max_queue_delay = std::max(max_queue_delay, other.max_queue_delay);
    drop_ratio = std::max(drop_ratio, other.drop_ratio);
    is_saturated |= other.is_saturated;
  }

  /// The share of about the last 200 ms in which the thread ran or waited for a CPU.
  double utilization = 0;
  /// The part of `utilization` in which it waited.
  double cpu_wait_ratio = 0;
  /// The part in which it ran, which is all that its work would take on another host.
  double running_ratio = 0;
  /// How long the input of the sample waited for the thread: the mean and the maximum.
  Duration queue_delay{};
  Duration max_queue_delay{};
  /// The share of the sample's input that was discarded unread.
  double drop_ratio = 0;
  /// See `overload::saturated_utilization`.
  bool is_saturated = false;
};

/// A wait of `delay` that ended at `end_time`.
struct DelayPeak {
  Duration delay{};
  TimePoint end_time;

  auto operator<=>(const DelayPeak&) const = default;
};

/// How late a thread handles its input, for which timeouts and delay measurements must allow.
struct LocalDelay {
  /// The input of this last period may be unread.
  Duration backlog_age{};
  /// See `LoopMonitor::get_smoothed_delay`.
  Duration smoothed_delay{};
  /// See `NodeHealth::has_host_queue`.
  bool has_host_queue = false;
};

}  // namespace zephyr
