#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "edge/batch_queue.h"

namespace zephyr {

/// Carries tasks and wake-ups from any thread to the core thread, which polls the descriptor.
class CoreTaskQueue {
 public:
  using Task = std::function<void(TimePoint now)>;

  void post_task(Task task) {
    std::vector<Task> tasks{std::move(task)};
    if (queue_.push_all(tasks)) {
      wake_core();
    }
  }

  void wake_core() const { eventfd_write(get_descriptor(), 1); }

  /// Call it when the descriptor is readable, before looking for work.
  void clear_wakeups() const {
    eventfd_t count = 0;
    eventfd_read(get_descriptor(), &count);
  }

  void run_tasks(const Clock& clock) {
    std::vector<Task> tasks;
    queue_.pop_all(tasks);
    for (const Task& task : tasks) {
      task(clock.get_time());
    }
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }

 private:
  FileDescriptor descriptor_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  BatchQueue<Task> queue_;
};

}  // namespace zephyr
