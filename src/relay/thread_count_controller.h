#pragma once

#include <span>

#include "base/hold_timer.h"
#include "base/loop_load.h"

namespace zephyr {

/// Decides over how many threads a node's shards are spread. A thread that is nearly idle spends
/// most of its time on waking up, so it uses as few as keep up; see journal/sharding.md.
class ThreadCountController {
 public:
  explicit ThreadCountController(size_t shard_count);

  /// `utilizations` are the shares of a core that the control thread and then each shard thread has
  /// used since the previous call.
  /// `control_load` is that of the control thread, and `shard_load` the worst of the others.
  void record_utilizations(std::span<const double> utilizations, TimePoint now,
                           const LoopLoad& control_load = {}, const LoopLoad& shard_load = {});

  /// Shard `i` runs on shard thread `i % count`; with a count of 0, on the control thread.
  [[nodiscard]] size_t get_thread_count() const { return thread_count_; }

 private:
  size_t shard_count_;
  size_t thread_count_ = 0;
  HoldTimer merge_timer_;
  /// Until then, shard threads are assumed to find no free core.
  TimePoint contention_end_ = TimePoint::min();
};

}  // namespace zephyr
