#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <span>

#include "base/loop_monitor.h"
#include "relay/batch_interval.h"
#include "relay/loop_waker.h"
#include "relay/shard_runner.h"

namespace zephyr {

/// The event loop of one thread: it runs a set of shards, and on the control thread also the
/// control part. Other threads call only the functions that say so.
class ShardLoop {
 public:
  /// Takes a time before which every datagram of the loop's shards has been read, unless they have
  /// a backlog.
  using ControlStep = absl::FunctionRef<void(TimePoint now)>;

  /// `clock` must outlive the loop.
  ShardLoop(Duration batch_interval, const Clock& clock);

  void set_runners(std::vector<ShardRunner*> runners);

  /// Call it before looking for work.
  void start_iteration();
  /// Receives, calls `run_control`, and transmits.
  void run_shards(ControlStep run_control);
  /// Returns by `deadline`, or when a shard has work, or after `wake_loop`; on a busy loop no
  /// earlier than one batch interval after the start of the iteration.
  void wait_for_work(TimePoint deadline);
  /// In place of `wait_for_work`: returns `interval` after the start of the iteration whatever
  /// arrives, or at once if datagrams are unread.
  void wait_for_tick(Duration interval);

  /// From any thread.
  [[nodiscard]] LoopWaker& get_waker() { return waker_; }
  /// The same. It changes at the start and the end of each iteration, and is odd in between.
  [[nodiscard]] uint64_t get_progress() const { return progress_; }
  /// The same.
  [[nodiscard]] const LoopMonitor& get_monitor() const { return monitor_; }
  [[nodiscard]] Duration get_batch_interval() const { return batch_interval_; }
  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }

 private:
  /// Returns the time.
  TimePoint finish_iteration();
  void sample_load(TimePoint now);
  void poll_sockets(TimePoint now, TimePoint deadline);

  const Clock& clock_;
  LoopWaker waker_;
  FileDescriptor epoll_;
  std::vector<ShardRunner*> runners_;
  /// Those of `runners_` that had datagrams at `poll_time_`.
  std::vector<ShardRunner*> ready_runners_;
  TimePoint poll_time_;
  TimePoint next_shard_wakeup_ = never;
  /// The last iteration left datagrams unread.
  bool has_backlog_ = false;
  TimePoint iteration_start_;
  TimePoint previous_iteration_start_;
  /// Since the last sample.
  uint64_t small_flush_count_ = 0;
  LoopMonitor monitor_;
  SchedulerClock scheduler_clock_;
  BatchInterval batching_;

  std::atomic<uint64_t> progress_ = 0;
  std::atomic<Duration> batch_interval_;
  std::atomic<Duration> busy_time_{};
};

}  // namespace zephyr
