#pragma once

#include <atomic>

#include "base/time.h"
#include "edge/replay_memory.h"

namespace zephyr {

/// The budgets that the workers of an edge share.
struct SharedEdgeState {
  /// See `ViewerQuota`.
  std::atomic<size_t> waiting_stream_count = 0;
  /// See `WatchPacer`.
  std::atomic<TimePoint> watch_refill_time = TimePoint::min();
  /// See `ReplayQueue`.
  ReplayMemory replay_memory;
};

}  // namespace zephyr
