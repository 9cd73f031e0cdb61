#pragma once

#include <thread>

#include "base/metrics_buffer.h"
#include "relay/core/storage_actor.h"
#include "relay/core_task_queue.h"
#include "relay/shard_loop.h"
#include "relay/thread_watchdog.h"

namespace zephyr {

/// The thread of a node's `StorageActor`. It sleeps until an input or a timer of the actor is due.
/// Call the functions from the control thread unless they say otherwise.
class StorageThread {
 public:
  /// `clock` must outlive this object.
  explicit StorageThread(const Clock& clock);
  ~StorageThread() { stop_thread(); }

  /// `actor` lives until `stop_thread`.
  void start_thread(StorageActor& actor);
  /// The actor first handles its queued commands.
  void stop_thread();

  /// Aborts the process if the thread hangs. Call it every `interval`.
  void check_thread(Duration interval);

  /// From any thread. The actor runs after each task.
  [[nodiscard]] CoreTaskQueue& get_tasks() { return tasks_; }
  [[nodiscard]] LoopWaker& get_waker() { return loop_.get_waker(); }
  /// From any thread. Adds to `metrics`, and passes them to `callback` on the storage thread.
  void collect_metrics(MetricsBuffer metrics, std::function<void(MetricsBuffer)> callback);

 private:
  void run_loop();

  const Clock& clock_;
  /// It has no shards.
  ShardLoop loop_;
  CoreTaskQueue tasks_{loop_.get_waker()};
  StorageActor* actor_ = nullptr;
  std::thread thread_;
  std::atomic<pid_t> thread_id_ = 0;
  std::atomic<bool> is_stopping_ = false;
  ThreadWatchdog watchdog_;
  /// At the last check that found the thread within an iteration.
  Duration cpu_time_{};
};

}  // namespace zephyr
