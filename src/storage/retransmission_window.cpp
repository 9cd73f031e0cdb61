#include "storage/retransmission_window.h"

namespace zephyr::storage {

bool RetransmissionWindow::check_overtaken(uint64_t number, CallId call) {
  if (number < highest_answered_number_) {
    return true;
  }
  overdue_calls_[number] = call;
  return false;
}

bool RetransmissionWindow::try_start_probe(Duration interval, TimePoint now) {
  if (now >= interval_end_time_) {
    const bool is_saturated =
        requested_probe_count_ > probe_limit_ && now < interval_end_time_ + interval;
    probe_limit_ = is_saturated ? std::max<size_t>(probe_limit_ / 2, 1) : max_probe_limit;
    requested_probe_count_ = 0;
    interval_end_time_ = now + interval;
  }
  return ++requested_probe_count_ <= probe_limit_;
}

std::vector<CallId> RetransmissionWindow::record_response(uint64_t number) {
  highest_answered_number_ = std::max(highest_answered_number_, number);
  std::vector<CallId> calls;
  while (!overdue_calls_.empty() && overdue_calls_.begin()->first < number) {
    calls.push_back(overdue_calls_.extract(overdue_calls_.begin()).mapped());
  }
  return calls;
}

}  // namespace zephyr::storage
