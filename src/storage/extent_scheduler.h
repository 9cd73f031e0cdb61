#pragma once

#include <absl/container/btree_set.h>

#include "storage/extent.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// Starts a task for each extent at its due time: one per extent, and `max_active_count` in all.
/// Tasks that finish at once start in slices, like the visits of `sweep_table`.
class ExtentScheduler {
 public:
  using Task = std::function<void(const ExtentId& id, TimePoint now)>;

  /// Each call of `start_task` must be followed by one of `finish_task`.
  ExtentScheduler(TimerQueue& timers, size_t max_active_count, Task start_task)
      : timers_(timers), max_active_count_(max_active_count), start_task_(std::move(start_task)) {}

  /// Keeps an earlier due time. During a task for `id`, it applies to the next one.
  void schedule_task(const ExtentId& id, TimePoint time);
  /// Does not end a task that has started.
  void cancel_task(const ExtentId& id);
  void finish_task(const ExtentId& id);

  [[nodiscard]] bool is_scheduled(const ExtentId& id) const { return due_times_.contains(id); }
  [[nodiscard]] bool is_active(const ExtentId& id) const { return active_ids_.contains(id); }
  [[nodiscard]] const absl::btree_set<ExtentId>& get_active_ids() const { return active_ids_; }

 private:
  void arm_timer();
  void start_due_tasks(TimePoint now);

  TimerQueue& timers_;
  const size_t max_active_count_;
  const Task start_task_;
  absl::btree_map<ExtentId, TimePoint> due_times_;
  /// The entries of `due_times_` that are not in `active_ids_`.
  absl::btree_set<std::pair<TimePoint, ExtentId>> queue_;
  absl::btree_set<ExtentId> active_ids_;
  TimerQueue::TimerId timer_;
  /// The tasks that have started since `slice_start_time_`.
  size_t slice_task_count_ = 0;
  TimePoint slice_start_time_ = TimePoint::min();
};

}  // namespace zephyr::storage
