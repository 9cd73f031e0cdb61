#pragma once

#include <cstddef>

#include "base/ids.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// Repeats the failed writes to the catalog, so that a backlog adds only as much load as its
/// members have spare capacity. A window limits the attempts in progress. It doubles with each
/// round trip while they meet no queue, and halves when they do or fail. Streams take turns.
class RetryQueue {
 public:
  enum class Outcome : uint8_t { succeeded, failed, skipped };
  using Completion = std::function<void(Outcome outcome, TimePoint now)>;
  /// Calls `completion` once, possibly before it returns.
  using Attempt = std::function<void(Completion completion, TimePoint now)>;

  /// Precedes each attempt, and follows a failed one before the next takes its part of the window.
  static constexpr Duration retry_delay = 500ms;

  explicit RetryQueue(TimerQueue& timers) : timers_(timers) {}

  void add_attempt(StreamId stream, Attempt attempt, TimePoint now);

 private:
  static constexpr double min_window = 8;

  void schedule_attempts(TimePoint now);
  void start_attempts(TimePoint now);
  void finish_attempt(TimePoint start_time, Outcome outcome, TimePoint now);

  TimerQueue& timers_;
  absl::btree_multimap<StreamId, Attempt> attempts_;
  /// Of the last attempt that has started.
  StreamId last_stream_{};
  double window_ = min_window;
  size_t active_count_ = 0;
  /// Of the successful attempts since the queue was idle.
  Duration min_latency_ = Duration::max();
  bool is_start_scheduled_ = false;
};

}  // namespace zephyr::storage
