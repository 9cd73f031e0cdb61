#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"

namespace zephyr::last_mile {

/// A queue whose elements are numbered consecutively from 0. Unlike `std::deque`, it allocates only
/// while it grows, and finds an element without a division.
template <typename T>
class RingQueue {
 public:
  void push_back(T value) { append_slot() = std::move(value); }

  /// Returns the new last element, which still has the value of an earlier one, or the default.
  T& append_slot() {
    if (size() == slots_.size()) [[unlikely]] {
      grow_slots();
    }
    return (*this)[end_++];
  }

  /// Does not destroy the element, so the caller first releases what it holds.
  void pop_front() { ++begin_; }
  /// The same for the elements before `number`, which is from `get_begin` to `get_end`.
  void pop_until(uint64_t number) { begin_ = number; }

  void free_slots_if_empty(size_t max_slot_count) {
    if (mask_ >= max_slot_count && empty()) {
      slots_ = std::vector<T>();
      mask_ = 0;
    }
  }

  /// Starts loading the slots of `count` numbers from `first_number`, whether or not they are in
  /// use.
  void prefetch_slots(uint64_t first_number, size_t count) const {
    count = std::min(count, slots_.size());
    const size_t first_count = std::min(count, slots_.size() - (first_number & mask_));
    if (first_count > 0) {
      prefetch_bytes(&(*this)[first_number], first_count * sizeof(T));
    }
    if (count > first_count) {
      prefetch_bytes(slots_.data(), (count - first_count) * sizeof(T));
    }
  }

  /// `number` is from `get_begin` to `get_end`, exclusive.
  T& operator[](uint64_t number) { return slots_[number & mask_]; }
  const T& operator[](uint64_t number) const { return slots_[number & mask_]; }
  T& front() { return (*this)[begin_]; }
  T& back() { return (*this)[end_ - 1]; }

  [[nodiscard]] uint64_t get_begin() const { return begin_; }
  [[nodiscard]] uint64_t get_end() const { return end_; }
  [[nodiscard]] size_t size() const { return end_ - begin_; }
  [[nodiscard]] bool empty() const { return end_ == begin_; }

 private:
  [[gnu::noinline]] void grow_slots() {
    std::vector<T> slots(slots_.empty() ? 4 : 2 * slots_.size());
    for (uint64_t number = begin_; number < end_; ++number) {
      slots[number & (slots.size() - 1)] = std::move((*this)[number]);
    }
    slots_ = std::move(slots);
    mask_ = slots_.size() - 1;
  }

  std::vector<T> slots_;
  uint64_t mask_ = 0;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
};

}  // namespace zephyr::last_mile
