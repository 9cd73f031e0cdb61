#include "link/failure_detector.h"

#include <algorithm>

namespace zephyr {
namespace {

/// Covers the neighbor's feedback delay and scheduling.
constexpr Duration answer_margin = 20ms;
/// A burst with a mean length of 4 exceeds this with probability 0.0001.
constexpr size_t min_unanswered_count = 32;

/// `never` stays `never`.
TimePoint add_duration(TimePoint time, Duration duration) {
  return time == never ? never : time + duration;
}

}  // namespace

void FailureDetector::record_progress(TimePoint now) {
  state_ = ChannelState::up;
  is_probing_ = false;
  progress_time_ = now;
}

void FailureDetector::discount_local_pause(Duration duration, TimePoint now) {
  progress_time_ = std::min(progress_time_ + duration, now);
}

TimePoint FailureDetector::update_state(const SendHistory& history, Duration round_trip_time,
                                        Duration report_interval, TimePoint now) {
  if (state_ == ChannelState::down) {
    return never;
  }
  const auto get_stall_start = [&](TimePoint send_time) {
    return std::max(progress_time_, add_duration(send_time, round_trip_time));
  };
  const TimePoint request_stall_start = get_stall_start(history.find_unanswered_request_time(1));
  const TimePoint probe_time =
      std::min(add_duration(request_stall_start, answer_margin),
               add_duration(get_stall_start(history.get_oldest_unanswered_time()),
                            report_interval + answer_margin));
  if (now < probe_time) {
    return probe_time;
  }
  is_probing_ = true;
  const TimePoint suspect_time = add_duration(request_stall_start, config_.suspect_timeout);
  if (now < suspect_time) {
    return suspect_time;
  }
  const TimePoint down_time =
      std::max(progress_time_ + config_.down_timeout,
               add_duration(history.find_unanswered_request_time(min_unanswered_count),
                            round_trip_time + answer_margin));
  if (now < down_time) {
    state_ = ChannelState::suspect;
    return down_time;
  }
  state_ = ChannelState::down;
  is_probing_ = false;
  return never;
}

}  // namespace zephyr
