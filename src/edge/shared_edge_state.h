#pragma once

#include <atomic>

#include "base/time.h"

namespace zephyr {

/// The budgets that the workers of an edge share, because one core thread pays for all of them.
struct SharedEdgeState {
  /// See `ViewerQuota`.
  std::atomic<size_t> waiting_stream_count = 0;
  /// See `WatchPacer`.
  std::atomic<TimePoint> watch_refill_time = TimePoint::min();
};

}  // namespace zephyr
