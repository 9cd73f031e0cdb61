#include "relay/inline_controller.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// Bounds the backlog that a sudden load builds before the workers have their threads again.
constexpr Duration inline_sample_interval = 50ms;
/// From this rate an iteration has enough to batch to justify its delay.
constexpr double high_messages_per_second = 800;
/// From this rate for each worker, its wake-ups cost more than polling it in each iteration; see
/// journal/wake-up-cost.md.
constexpr double high_worker_messages_per_second = 150;
/// Frames arrive in bursts, and one low sample would restart `switch_delay`.
constexpr double message_rate_weight = 0.25;
/// Of all threads together. The same work takes less time inline, which provides the hysteresis.
constexpr double max_inline_utilization = 0.85;
/// Does not apply to an excess of `max_inline_utilization`.
constexpr Duration switch_delay = 500ms;
/// Worker threads that wait for this share of their utilization have found no free core.
constexpr double contended_wait_share = 1.0 / 3;
/// Only running worker threads can measure that, so an inline node repeats it at this interval.
constexpr Duration contention_lifetime = 10s;

}  // namespace

InlineController::InlineController(size_t worker_count)
    : entry_messages_per_second_(
          std::min(high_worker_messages_per_second * static_cast<double>(worker_count),
                   high_messages_per_second)),
      switch_timer_(switch_delay) {}

void InlineController::record_usage(const Usage& usage, TimePoint now) {
  if (now - sample_time_ < inline_sample_interval) {
    return;
  }
  const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
  const Usage previous = std::exchange(sample_usage_, usage);
  double utilization = to_seconds(usage.control_busy_time - previous.control_busy_time) / elapsed_s;
  double wait_ratio = usage.control_wait_ratio;
  if (!is_inline_) {
    utilization += usage.worker_utilization;
    wait_ratio += usage.worker_wait_ratio;
    const bool is_contended =
        usage.worker_wait_ratio > contended_wait_share * usage.worker_utilization;
    contention_end_ = is_contended ? now + contention_lifetime : now;
  }
  // Without a free core, more threads would only add to the waits.
  utilization -= now < contention_end_ ? wait_ratio : 0;
  messages_per_second_.add_sample(
      static_cast<double>(usage.message_count - previous.message_count) / elapsed_s,
      message_rate_weight);
  const double messages_per_second = messages_per_second_.get_mean();

  const bool needs_threads = usage.has_shard_threads || utilization > max_inline_utilization;
  const bool should_inline =
      !needs_threads && messages_per_second > entry_messages_per_second_ / (is_inline_ ? 2 : 1);
  if (switch_timer_.record_sample(!needs_threads && should_inline != is_inline_, now) ||
      needs_threads) {
    is_inline_ = should_inline;
  }
  uses_fixed_interval_ =
      is_inline_ || (!usage.has_shard_threads && messages_per_second > high_messages_per_second);
}

}  // namespace zephyr
