#include "protocols/ingest_time_estimator.h"

#include <algorithm>

namespace zephyr {
namespace {

/// A socket that was left unread for this long may have blocked its sender.
constexpr Duration min_blocking_read_delay = 300ms;
/// The sender has caught up once a frame is at most this late.
constexpr Duration max_arrival_jitter = 100ms;

}  // namespace

TimePoint IngestTimeEstimator::estimate_ingest_time(TimePoint arrival_time, Duration decode_time,
                                                    TimePoint now) {
  TimePoint ingest_time = arrival_time;
  if (const Duration age = now - arrival_time; age >= min_blocking_read_delay) {
    // An encoder whose clock stops while it is blocked never catches up, so the backlog may last
    // only as long as the pause did.
    backlog_end_time_ = std::max(backlog_end_time_, now + age);
  } else if (origin_time_ && now < backlog_end_time_ &&
             arrival_time - (*origin_time_ + decode_time) > max_arrival_jitter) {
    ingest_time = *origin_time_ + decode_time;
  } else {
    origin_time_ = arrival_time - decode_time;
    backlog_end_time_ = TimePoint::min();
  }
  last_ingest_time_ = std::max(last_ingest_time_, ingest_time);
  return last_ingest_time_;
}

}  // namespace zephyr
