#pragma once

#include <cstdint>

#include "base/time.h"

namespace zephyr {

/// The shortest interval between two iterations of a `ShardLoop`. A longer one adds latency, and
/// saves wake-ups, system calls and small datagrams.
class BatchInterval {
 public:
  explicit BatchInterval(Duration min_interval)
      : min_interval_(min_interval), thin_interval_(min_interval) {}

  /// Call it for each sample of the thread's `LoopMonitor`, and use the result until the next one.
  /// For the second argument see `LaneTable::get_small_flush_count`.
  Duration update_interval(double utilization, double small_flushes_per_second,
                           double cpu_wait_ratio = 0);

 private:
  Duration min_interval_;
  /// The interval that the small flushes call for.
  Duration thin_interval_;
};

}  // namespace zephyr
