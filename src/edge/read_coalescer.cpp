#include "edge/read_coalescer.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// Two reads, and their round trips through the core, fit in one write delay. One read would save a
/// tenth more, but take twice as much of the deadline from remote viewers.
constexpr int interval_percent_of_write_delay = 43;
/// A shorter interval rarely holds a second frame.
constexpr Duration min_interval = 15ms;
constexpr Duration max_interval = 50ms;

}  // namespace

void ReadCoalescer::add_reader(CoalescedReader& reader) {
  readers_.push_back(reader);
  if (interval_ > Duration::zero()) {
    reader.set_coalesced(true);
  }
}

void ReadCoalescer::advance_time(TimePoint now, Duration write_delay) {
  const Duration interval =
      std::min(write_delay * interval_percent_of_write_delay / 100, max_interval);
  const bool is_coalesced = interval >= min_interval && readers_.size() >= min_reader_count;
  const bool was_coalesced = interval_ > Duration::zero();
  const Duration elapsed = now - std::exchange(previous_time_, now);
  interval_ = is_coalesced ? interval : Duration::zero();
  if (is_coalesced != was_coalesced) {
    for (CoalescedReader& reader : readers_) {
      reader.set_coalesced(is_coalesced);
    }
  } else if (is_coalesced) {
    due_count_ += static_cast<double>(readers_.size()) *
                  std::min(to_seconds(elapsed) / to_seconds(interval), 1.0);
    for (; due_count_ >= 1; --due_count_) {
      CoalescedReader& reader = readers_.front();
      readers_.pop_front();
      readers_.push_back(reader);
      reader.read_coalesced_input();
    }
  }
}

}  // namespace zephyr
