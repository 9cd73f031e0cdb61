#include "storage/retry_queue.h"

#include <algorithm>

namespace zephyr::storage {
namespace {

/// A quarter of what a member queues.
constexpr double max_retry_window = 1024;
/// An attempt has met a queue if it takes longer than this, and than twice the fastest one. First
/// attempts share that queue, and must finish within `vote_timeout`.
constexpr Duration min_queued_latency = 200ms;

}  // namespace

void RetryQueue::add_attempt(StreamId stream, Attempt attempt, TimePoint now) {
  timers_.schedule_timer(now + retry_delay,
                         [this, stream, attempt = std::move(attempt)](TimePoint time) {
                           attempts_.emplace(stream, attempt);
                           schedule_attempts(time);
                         });
}

void RetryQueue::schedule_attempts(TimePoint now) {
  if (!std::exchange(is_start_scheduled_, true)) {
    timers_.schedule_timer(now, std::bind_front(&RetryQueue::start_attempts, this));
  }
}

void RetryQueue::start_attempts(TimePoint now) {
  while (!attempts_.empty() && static_cast<double>(active_count_) < window_) {
    const auto next = attempts_.upper_bound(last_stream_);
    const auto entry = attempts_.extract(next == attempts_.end() ? attempts_.begin() : next);
    last_stream_ = entry.key();
    ++active_count_;
    entry.mapped()(std::bind_front(&RetryQueue::finish_attempt, this, now), now);
  }
  is_start_scheduled_ = false;
  if (active_count_ == 0) {
    window_ = min_window;
    min_latency_ = Duration::max();
  }
}

void RetryQueue::finish_attempt(TimePoint start_time, Outcome outcome, TimePoint now) {
  if (outcome == Outcome::failed) {
    window_ = std::max(window_ - 0.5, min_window);
    timers_.schedule_timer(now + retry_delay, std::bind_front(&RetryQueue::finish_attempt, this,
                                                              start_time, Outcome::skipped));
    return;
  }
  if (outcome == Outcome::succeeded) {
    const Duration latency = now - start_time;
    min_latency_ = std::min(min_latency_, latency);
    const bool has_met_queue = latency > std::max(min_queued_latency, 2 * min_latency_);
    window_ = std::clamp(window_ + (has_met_queue ? -0.5 : 1), min_window, max_retry_window);
  }
  --active_count_;
  schedule_attempts(now);
}

}  // namespace zephyr::storage
