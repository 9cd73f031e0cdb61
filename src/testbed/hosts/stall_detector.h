#pragma once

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

/// Returns the union of `ranges` within `window`, sorted and disjoint.
std::vector<TimeRange> merge_time_ranges(std::vector<TimeRange> ranges, TimeRange window);

}  // namespace zephyr
