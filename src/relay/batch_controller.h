#pragma once

#include <cstdint>

#include "base/time.h"

namespace zephyr {

/// Chooses the shortest interval between two iterations of the core thread. A longer one adds
/// latency, and saves wake-ups, system calls and small datagrams.
class BatchController {
 public:
  /// Since the start of the process.
  struct Totals {
    Duration busy_time{};
    /// See `PeerTable::get_small_flush_count`.
    uint64_t small_flush_count = 0;
  };

  BatchController(Duration min_interval, TimePoint now)
      : min_interval_(min_interval), thin_interval_(min_interval), sample_time_(now) {}

  /// Call it after each iteration.
  void record_totals(const Totals& totals, TimePoint now);

  [[nodiscard]] Duration get_interval() const;
  /// The thread's busy share of about the last second, 0 to 1.
  [[nodiscard]] double get_mean_utilization() const { return mean_utilization_; }

 private:
  Duration min_interval_;
  /// The interval that the small flushes call for.
  Duration thin_interval_;
  int utilization_factor_ = 1;
  double mean_utilization_ = 0;
  Totals sample_totals_;
  TimePoint sample_time_;
};

}  // namespace zephyr
