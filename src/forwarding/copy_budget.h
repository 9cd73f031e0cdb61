#pragma once

#include <mutex>

#include "link/channel.h"

namespace zephyr {

/// Bounds all second copies of a node, those of local repair and of source repair, by its traffic
/// of about the last 4 s. A link's budget cannot do that: copies take other links, and they cost
/// processor time on links with spare capacity too. Thread-safe.
class CopyBudget {
 public:
  void record_originals(size_t bytes, TimePoint now);
  /// Returns false if a copy of `traffic_class` may not add `bytes`.
  bool try_charge_copy(size_t bytes, TrafficClass traffic_class, TimePoint now);

 private:
  void decay_totals(TimePoint now);

  std::mutex mutex_;
  double original_bytes_ = 0;
  double copied_bytes_ = 0;
  TimePoint decay_time_ = TimePoint::min();
};

}  // namespace zephyr
