#pragma once

#include <atomic>

#include "base/time.h"
#include "base/token_bucket.h"
#include "edge/ingest_budget.h"
#include "edge/replay_memory.h"
#include "edge/replay_ranking.h"

namespace zephyr {

/// The budgets that the workers of an edge share.
struct SharedEdgeState {
  /// See `ViewerQuota`.
  std::atomic<size_t> waiting_stream_count = 0;
  /// See `WriteScheduler::record_session_count`.
  std::atomic<int64_t> session_viewer_count = 0;
  /// See `WatchPacer`.
  std::atomic<TokenBucket> watch_budget;
  /// See `ReplayQueue`.
  ReplayMemory replay_memory;
  ReplayRanking replay_ranking;
  /// See `IngestBudget`.
  IngestDebtTable ingest_debts;
};

}  // namespace zephyr
