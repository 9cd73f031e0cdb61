#include "testbed/hosts/stall_detector.h"

#include <algorithm>

namespace zephyr {

void StallDetector::record_heartbeat(Duration time) {
  if (time - heartbeat_time_ > min_stall) {
    stalls_.push_back({heartbeat_time_, time});
  }
  heartbeat_time_ = time;
}

std::vector<TimeRange> StallDetector::list_stalls(Duration now) const {
  StallDetector copy = *this;
  copy.record_heartbeat(now);
  return copy.stalls_;
}

void RunQueueDetector::record_iteration(Duration time, Duration total_wait) {
  if (iteration_time_ && total_wait - total_wait_ > max_wait) {
    stalls_.push_back({*iteration_time_, time});
  }
  iteration_time_ = time;
  total_wait_ = total_wait;
}

std::vector<TimeRange> merge_time_ranges(std::vector<TimeRange> ranges, TimeRange window) {
  std::ranges::sort(ranges);
  std::vector<TimeRange> merged;
  for (TimeRange range : ranges) {
    range = {std::max(range.begin, window.begin), std::min(range.end, window.end)};
    if (range.begin >= range.end) {
      continue;
    }
    if (merged.empty() || merged.back().end < range.begin) {
      merged.push_back(range);
    }
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

}  // namespace zephyr
