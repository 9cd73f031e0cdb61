#pragma once

#include <functional>
#include <vector>

#include "base/batch_queue.h"
#include "base/clock.h"
#include "relay/loop_waker.h"

namespace zephyr {

/// Carries tasks from any thread to the thread of one event loop.
class CoreTaskQueue {
 public:
  using Task = std::function<void(TimePoint now)>;

  /// `waker` must outlive the queue.
  explicit CoreTaskQueue(LoopWaker& waker) : waker_(waker) {}

  void post_task(Task task) {
    std::vector<Task> tasks{std::move(task)};
    if (queue_.push_all(tasks)) {
      waker_.wake_loop();
    }
  }

  void run_tasks(const Clock& clock) {
    std::vector<Task> tasks;
    queue_.pop_all(tasks);
    for (const Task& task : tasks) {
      task(clock.get_time());
    }
  }

 private:
  LoopWaker& waker_;
  BatchQueue<Task> queue_;
};

}  // namespace zephyr
