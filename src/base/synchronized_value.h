#pragma once

#include <mutex>
#include <utility>

namespace zephyr {

/// A value that any thread may copy or replace. Use it instead of `std::atomic<std::shared_ptr>`,
/// whose `load` in libstdc++ 12 releases its lock with relaxed order, which is a data race.
template <typename T>
class SynchronizedValue {
 public:
  explicit SynchronizedValue(T value = {}) : value_(std::move(value)) {}

  [[nodiscard]] T get_value() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  /// Destroys the previous value outside the lock.
  void set_value(T value) {
    const std::lock_guard lock(mutex_);
    std::swap(value_, value);
  }

 private:
  mutable std::mutex mutex_;
  T value_;
};

}  // namespace zephyr
