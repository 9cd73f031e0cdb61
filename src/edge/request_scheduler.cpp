#include "edge/request_scheduler.h"

#include <algorithm>

namespace zephyr {
namespace {

constexpr Duration max_request_time_per_iteration = 5ms;
/// Backlogs get a third of a worker, which is below the utilization at which it coalesces writes.
/// That share must hold for long iterations too, which are typical while many viewers fail over.
constexpr Duration min_backlog_time_slice = 1ms;
constexpr Duration max_backlog_time_slice = 15ms;
constexpr Duration min_backlog_pause = 2 * min_backlog_time_slice;

}  // namespace

bool RequestScheduler::try_read_requests(RequestReader& reader) {
  if (request_time_ >= max_request_time_per_iteration) {
    return false;
  }
  const TimePoint start_time = clock_.get_time();
  if (reader.read_requests() && !reader.is_linked()) {
    if (throttled_readers_.empty()) {
      next_backlog_time_ = std::max(next_backlog_time_, start_time);
    }
    throttled_readers_.push_back(reader);
    reader.set_throttled(true);
  }
  request_time_ += clock_.get_time() - start_time;
  return true;
}

void RequestScheduler::serve_backlogs() {
  request_time_ = {};
  if (throttled_readers_.empty()) {
    return;
  }
  const TimePoint start_time = clock_.get_time();
  if (start_time < next_backlog_time_) {
    return;
  }
  const Duration time_slice = std::min(
      min_backlog_time_slice + (start_time - next_backlog_time_) / 2, max_backlog_time_slice);
  do {
    RequestReader& reader = throttled_readers_.front();
    throttled_readers_.pop_front();
    if (reader.read_requests()) {
      throttled_readers_.push_back(reader);
    } else {
      reader.set_throttled(false);
    }
  } while (!throttled_readers_.empty() && clock_.get_time() < start_time + time_slice);
  next_backlog_time_ = clock_.get_time() + min_backlog_pause;
}

}  // namespace zephyr
