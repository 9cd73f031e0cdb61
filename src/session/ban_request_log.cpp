#include "session/ban_request_log.h"

namespace zephyr {
namespace {

/// More than one, so that the log shrinks after a burst.
constexpr size_t max_expired_ban_request_count = 16;
/// Simultaneous requests for one duration are rounded to ends that differ by this much.
constexpr uint64_t ban_end_tolerance_s = 1;

}  // namespace

TimePoint BanRequestLog::add_request(EntryKey key, uint64_t end_time_s, TimePoint now) {
  for (size_t count = 0; count < max_expired_ban_request_count && !history_.empty() &&
                         history_.front().second + retention_ <= now;
       ++count) {
    const auto& [request, time] = history_.front();
    if (const auto last = last_times_.find(request);
        last != last_times_.end() && last->second == time) {
      last_times_.erase(last);
    }
    history_.pop_front();
  }
  TimePoint conflict_time = TimePoint::min();
  for (auto other = last_times_.lower_bound(Request{key, 0});
       other != last_times_.end() && other->first.first == key; ++other) {
    const auto [earlier_end_s, later_end_s] = std::minmax(other->first.second, end_time_s);
    if (later_end_s - earlier_end_s > ban_end_tolerance_s) {
      conflict_time = std::max(conflict_time, other->second);
    }
  }
  last_times_[{key, end_time_s}] = now;
  history_.emplace_back(Request{key, end_time_s}, now);
  return conflict_time;
}

}  // namespace zephyr
