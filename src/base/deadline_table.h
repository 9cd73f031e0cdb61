#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"

namespace zephyr {

/// One deadline for each of many owners, which postpone it far more often than it passes. Setting a
/// deadline is one store. The table is scanned when the earliest deadline of its last scan, or an
/// earlier one that was set since, has passed.
template <typename Owner>
class DeadlineTable {
 public:
  /// A member of its owner. The table outlives it.
  class Deadline {
   public:
    Deadline(DeadlineTable& table, Owner& owner) : table_(table), index_(table.add_owner(owner)) {}
    ~Deadline() {
      set_time(never);
      table_.free_indexes_.push_back(index_);
    }
    Deadline(const Deadline&) = delete;
    Deadline& operator=(const Deadline&) = delete;

    /// Replaces the previous time; `never` cancels it.
    void set_time(TimePoint time) {
      table_.times_[index_] = time;
      table_.earliest_time_ = std::min(table_.earliest_time_, time);
    }
    void prefetch_time() const { prefetch_object(table_.times_[index_]); }

   private:
    DeadlineTable& table_;
    size_t index_;
  };

  /// Cancels each deadline that has passed at `now` and calls `handle_owner`, earliest first. That
  /// may destroy its argument, but no other owner.
  void handle_due_deadlines(TimePoint now, const auto& handle_owner) {
    if (now < get_scan_time()) {
      return;
    }
    next_scan_time_ = now + Duration(times_.size() / deadlines_per_scan_interval_us);
    std::vector<std::pair<TimePoint, size_t>> due_deadlines;
    TimePoint earliest_time = never;
    for (size_t index = 0; index < times_.size(); ++index) {
      if (times_[index] <= now) {
        due_deadlines.emplace_back(std::exchange(times_[index], never), index);
      }
      earliest_time = std::min(earliest_time, times_[index]);
    }
    earliest_time_ = earliest_time;
    std::ranges::sort(due_deadlines);
    visit_prefetch_groups(std::span(due_deadlines), [&](const auto group) {
      for (const auto& [time, index] : group) {
        prefetch_object(*owners_[index]);
      }
      for (const auto& [time, index] : group) {
        handle_owner(*owners_[index]);
      }
    });
  }

  /// Rounded up so that many deadlines share a wake-up. One at a frame's relay deadline still
  /// expires within the viewers' deadline. May be early after a deadline has been postponed.
  [[nodiscard]] TimePoint get_next_wakeup() const {
    const Duration resolution = frame_deadline - relay_frame_deadline;
    return earliest_time_ == never ? never : get_next_multiple(get_scan_time() - 1us, resolution);
  }

 private:
  /// A scan takes about 1 ns per deadline, so scans use at most 1% of a thread. With 100,000
  /// owners they are 10 ms apart.
  static constexpr size_t deadlines_per_scan_interval_us = 10;

  size_t add_owner(Owner& owner) {
    if (free_indexes_.empty()) {
      times_.push_back(never);
      owners_.push_back(&owner);
      // The destructor of a `Deadline` must not allocate.
      free_indexes_.reserve(owners_.capacity());
      return owners_.size() - 1;
    }
    const size_t index = free_indexes_.back();
    free_indexes_.pop_back();
    owners_[index] = &owner;
    return index;
  }

  [[nodiscard]] TimePoint get_scan_time() const {
    return std::max(earliest_time_, next_scan_time_);
  }

  std::vector<TimePoint> times_;
  std::vector<Owner*> owners_;
  std::vector<size_t> free_indexes_;
  /// A lower bound of `times_`.
  TimePoint earliest_time_ = never;
  TimePoint next_scan_time_ = TimePoint::min();
};

}  // namespace zephyr
