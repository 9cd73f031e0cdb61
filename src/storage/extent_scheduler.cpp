#include "storage/extent_scheduler.h"

#include "storage/table_sweep.h"

namespace zephyr::storage {
namespace {

/// A pass that fails without a round trip takes about 20 microseconds.
constexpr size_t max_slice_task_count = 64;

}  // namespace

void ExtentScheduler::schedule_task(const ExtentId& id, TimePoint time) {
  const auto [due_time, is_new] = due_times_.try_emplace(id, time);
  if (!is_new && due_time->second <= time) {
    return;
  }
  queue_.erase({std::exchange(due_time->second, time), id});
  if (!is_active(id)) {
    queue_.emplace(time, id);
    arm_timer();
  }
}

void ExtentScheduler::cancel_task(const ExtentId& id) {
  if (const auto due_time = due_times_.extract(id)) {
    queue_.erase({due_time.mapped(), id});
  }
}

void ExtentScheduler::finish_task(const ExtentId& id) {
  active_ids_.erase(id);
  if (const auto due_time = due_times_.find(id); due_time != due_times_.end()) {
    queue_.emplace(due_time->second, id);
  }
  arm_timer();
}

void ExtentScheduler::arm_timer() {
  timers_.cancel_timer(timer_);
  if (!queue_.empty() && active_ids_.size() < max_active_count_) {
    const TimePoint earliest_time = slice_task_count_ < max_slice_task_count
                                        ? TimePoint::min()
                                        : slice_start_time_ + slice_interval;
    timer_ = timers_.schedule_timer(std::max(queue_.begin()->first, earliest_time),
                                    [this](TimePoint time) { start_due_tasks(time); });
  }
}

void ExtentScheduler::start_due_tasks(TimePoint now) {
  if (now >= slice_start_time_ + slice_interval) {
    slice_start_time_ = now;
    slice_task_count_ = 0;
  }
  while (!queue_.empty() && queue_.begin()->first <= now &&
         active_ids_.size() < max_active_count_ && slice_task_count_ < max_slice_task_count) {
    ++slice_task_count_;
    const ExtentId id = queue_.extract(queue_.begin()).value().second;
    due_times_.erase(id);
    active_ids_.insert(id);
    start_task_(id, now);
  }
  arm_timer();
}

}  // namespace zephyr::storage
