#pragma once

#include <atomic>
#include <iterator>
#include <mutex>
#include <vector>

namespace zephyr {

/// Passes batches from one thread to another with one lock operation per batch. The producer
/// bounds it through `get_size`.
template <typename Item>
class BatchQueue {
 public:
  /// Moves `items` in and leaves it empty. Returns true if the consumer needs a notification.
  bool push_all(std::vector<Item>& items) {
    const std::lock_guard lock(mutex_);
    const bool was_empty = items_.empty();
    if (was_empty) {
      items_.swap(items);
    } else {
      items_.insert(items_.end(), std::make_move_iterator(items.begin()),
                    std::make_move_iterator(items.end()));
      items.clear();
    }
    size_.store(items_.size(), std::memory_order_release);
    return was_empty && !items_.empty();
  }

  /// Moves every queued item to `output`, which is empty.
  void pop_all(std::vector<Item>& output) {
    if (get_size() == 0) {
      return;
    }
    const std::lock_guard lock(mutex_);
    items_.swap(output);
    size_.store(0, std::memory_order_release);
  }

  [[nodiscard]] size_t get_size() const { return size_.load(std::memory_order_acquire); }

 private:
  std::mutex mutex_;
  std::vector<Item> items_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace zephyr
