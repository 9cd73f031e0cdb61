#include "storage/extent_scheduler.h"

namespace zephyr::storage {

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
    timer_ = timers_.schedule_timer(queue_.begin()->first,
                                    [this](TimePoint time) { start_due_tasks(time); });
  }
}

void ExtentScheduler::start_due_tasks(TimePoint now) {
  while (!queue_.empty() && queue_.begin()->first <= now &&
         active_ids_.size() < max_active_count_) {
    const ExtentId id = queue_.extract(queue_.begin()).value().second;
    due_times_.erase(id);
    active_ids_.insert(id);
    start_task_(id, now);
  }
  arm_timer();
}

}  // namespace zephyr::storage
