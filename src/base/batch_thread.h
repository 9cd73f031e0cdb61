#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/time.h"

namespace zephyr {

/// Runs blocking operations on a thread of its own. All that queue up during one batch form the
/// next, so they can share a sync. Callers bound the queue. The destructor finishes it.
template <typename Operation>
class BatchThread {
 public:
  using BatchHandler = std::function<void(std::vector<Operation>& batch)>;

  /// `name` has at most 15 characters.
  BatchThread(const std::string& name, BatchHandler handler)
      : handler_(std::move(handler)),
        thread_([this](const std::stop_token& stop) { run_batches(stop); }) {
    pthread_setname_np(thread_.native_handle(), name.c_str());
  }

  void submit_operation(Operation operation) {
    {
      const std::lock_guard lock(mutex_);
      queue_.push_back(std::move(operation));
    }
    condition_.notify_one();
  }

  /// Only the handler calls it. The next batch, even an empty one, starts within `delay`.
  void schedule_batch(Duration delay) { batch_delay_ = delay; }

  /// From now on the handler also gets an empty batch after each idle second.
  void enable_idle_batches() { has_idle_batches_ = true; }

 private:
  void run_batches(const std::stop_token& stop) {
    while (true) {
      std::vector<Operation> batch;
      const std::optional<Duration> delay = std::exchange(batch_delay_, std::nullopt);
      {
        std::unique_lock lock(mutex_);
        condition_.wait_for(lock, stop, delay.value_or(1s), [this] { return !queue_.empty(); });
        batch.swap(queue_);
        if (batch.empty() && stop.stop_requested()) {
          return;
        }
      }
      if (!batch.empty() || delay || has_idle_batches_) {
        handler_(batch);
      }
    }
  }

  BatchHandler handler_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Operation> queue_;
  std::optional<Duration> batch_delay_;
  std::atomic<bool> has_idle_batches_ = false;
  std::jthread thread_;
};

}  // namespace zephyr
