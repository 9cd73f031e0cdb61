#pragma once

#include <optional>
#include <vector>

#include "testbed/history.h"

namespace zephyr {

/// Records the intervals between consecutive heartbeats that exceed `min_stall`.
class StallDetector {
 public:
  static constexpr Duration heartbeat_interval = 20ms;
  static constexpr Duration min_stall = 100ms + heartbeat_interval;

  explicit StallDetector(Duration start_time) : heartbeat_time_(start_time) {}

  void record_heartbeat(Duration time);

  /// Includes the stall that is in progress at `now`.
  [[nodiscard]] std::vector<TimeRange> list_stalls(Duration now) const;

 private:
  Duration heartbeat_time_;
  std::vector<TimeRange> stalls_;
};

/// Records the iterations of an event loop in which its thread waited over `max_wait` for a core.
/// Its own work does not count, so neither does that of a failover.
class RunQueueDetector {
 public:
  static constexpr Duration max_wait = 100ms;

  /// `total_wait` is the thread's cumulative time in the kernel's run queue.
  void record_iteration(Duration time, Duration total_wait);

  [[nodiscard]] const std::vector<TimeRange>& get_stalls() const { return stalls_; }

 private:
  std::optional<Duration> iteration_time_;
  Duration total_wait_{};
  std::vector<TimeRange> stalls_;
};

/// Returns the union of `ranges` within `window`, sorted and disjoint.
std::vector<TimeRange> merge_time_ranges(std::vector<TimeRange> ranges, TimeRange window);

}  // namespace zephyr
