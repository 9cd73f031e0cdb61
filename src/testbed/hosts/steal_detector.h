#pragma once

#include <deque>
#include <vector>

#include "testbed/history.h"
#include "testbed/hosts/host_counters.h"

namespace zephyr {

/// Records the intervals in which the hypervisor withheld over half of the machine's processor
/// time. A `StallDetector` misses them if each single preemption is short.
class StealDetector {
 public:
  static constexpr Duration window_length = 200ms;

  void add_sample(Duration time, const ProcessorTicks& ticks);

  /// Sorted and disjoint.
  [[nodiscard]] const std::vector<TimeRange>& get_stalls() const { return stalls_; }

 private:
  struct Sample {
    Duration time{};
    ProcessorTicks ticks;
  };

  /// The oldest one is the last that is at least `window_length` old.
  std::deque<Sample> samples_;
  std::vector<TimeRange> stalls_;
};

}  // namespace zephyr
