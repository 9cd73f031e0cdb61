#include "edge/write_scheduler.h"

#include <algorithm>

namespace zephyr {
namespace {

/// The adaptive delay rises above the first utilization and falls below the second.
constexpr double high_utilization = 0.5;
constexpr double low_utilization = 0.3;
constexpr Duration min_delay = 1ms;

}  // namespace

void WriteTarget::add_ready_subscription(Subscription& subscription, TimePoint latest_time,
                                         TimePoint now) {
  ready_subscriptions_.push_back(subscription);
  schedule_flush(std::min(now + scheduler_.delay_, latest_time));
}

void WriteTarget::collect_output(OutputBatch& output, size_t max_byte_count, bool is_congested,
                                 TimePoint now) {
  while (!ready_subscriptions_.empty() && output.get_byte_count() < max_byte_count) {
    Subscription& subscription = ready_subscriptions_.front();
    ready_subscriptions_.pop_front();
    if (!subscription.write_pending(output, max_byte_count, is_congested, now)) {
      ready_subscriptions_.push_back(subscription);
    }
  }
}

void WriteTarget::schedule_flush(TimePoint time) {
  if (is_linked()) {
    if (flush_time_ <= time) {
      return;
    }
    unlink();
  }
  flush_time_ = time;
  // New times are usually the latest, which makes the hint exact.
  scheduler_.targets_.insert(scheduler_.targets_.end(), *this);
}

WriteScheduler::WriteScheduler(const EdgeConfig& config)
    : is_adaptive_(!config.write_delay),
      max_delay_(config.max_write_delay),
      delay_(config.write_delay.value_or(Duration::zero())) {}

void WriteScheduler::record_utilization(double utilization) {
  if (!is_adaptive_) {
    return;
  }
  if (utilization > high_utilization) {
    delay_ = std::min(delay_ + delay_ / 2 + min_delay, max_delay_);
  } else if (utilization < low_utilization) {
    delay_ = delay_ > min_delay ? delay_ - delay_ / 8 : Duration::zero();
  }
}

bool WriteScheduler::flush_next(TimePoint now) {
  if (get_next_wakeup() > now) {
    return false;
  }
  WriteTarget& target = *targets_.begin();
  target.unlink();
  target.flush(now);
  return true;
}

TimePoint WriteScheduler::get_next_wakeup() const {
  return targets_.empty() ? never : targets_.begin()->flush_time_;
}

}  // namespace zephyr
