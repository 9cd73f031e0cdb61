#include "link/failure_detector.h"

#include <algorithm>

namespace zephyr {
namespace {

/// Covers the neighbor's feedback delay and scheduling.
constexpr Duration answer_margin = 20ms;
/// A burst with a mean length of 4 exceeds this with probability 0.0001.
constexpr size_t min_unanswered_count = 32;

/// A neighbor that is later than this is better bypassed than awaited.
constexpr Duration max_jitter = 100ms;
constexpr Duration jitter_time_constant = 10s;
/// Below 1, so that one pause hardly changes the timeouts.
constexpr double jitter_sample_weight = 0.4;
/// The timeouts are at least these multiples of the jitter.
constexpr double suspect_jitter_factor = 1.5;
constexpr double down_jitter_factor = 3.5;

/// `never` stays `never`.
TimePoint add_duration(TimePoint time, Duration duration) {
  return time == never ? never : time + duration;
}

}  // namespace

void FailureDetector::record_progress(TimePoint arrival_time, bool follows_loss,
                                      Duration progress_age, TimePoint now) {
  const Duration interval = now - progress_time_;
  const Duration advance = interval - std::max(std::min(progress_age, interval), 0us);
  jitter_s_ /= 1 + to_seconds(advance) / to_seconds(jitter_time_constant);
  if (!follows_loss && arrival_time > answer_time_) {
    const double lateness_s = to_seconds(std::min(arrival_time - answer_time_, max_jitter));
    jitter_s_ += jitter_sample_weight * std::max(lateness_s - jitter_s_, 0.0);
  }
  answer_time_ = never;
  peak_probe_backoff_ = 1;
  probe_count_ = 0;
  state_ = ChannelState::up;
  is_probing_ = false;
  progress_time_ += advance;
}

void FailureDetector::discount_local_pause(Duration duration, TimePoint now) {
  progress_time_ = std::min(progress_time_ + duration, now);
}

void FailureDetector::record_probe(TimePoint now) {
  ++probe_count_;
  last_probe_time_ = now;
}

TimePoint FailureDetector::update_state(const SendHistory& history, const Expectation& expectation,
                                        TimePoint now) {
  if (state_ == ChannelState::down) {
    return never;
  }
  const auto get_stall_start = [&](TimePoint send_time) {
    return std::max(progress_time_, add_duration(send_time, expectation.round_trip_time));
  };
  const auto extend_timeout = [&](Duration timeout, double jitter_factor) {
    return std::max(timeout, from_seconds(jitter_factor * jitter_s_));
  };
  const TimePoint request_time = history.find_unanswered_request_time(1);
  answer_time_ = add_duration(get_stall_start(request_time), expectation.extra_feedback_delay);
  const Duration margin = extend_timeout(answer_margin, 1);
  const TimePoint probe_time =
      std::min(add_duration(answer_time_, margin),
               add_duration(get_stall_start(history.get_oldest_unanswered_time()),
                            expectation.report_interval + margin));
  if (now < probe_time) {
    return probe_time;
  }
  peak_probe_backoff_ = std::max(peak_probe_backoff_, expectation.probe_backoff);
  const size_t required_count = min_unanswered_count / peak_probe_backoff_;
  const TimePoint last_request_time =
      std::min(history.find_unanswered_request_time(required_count),
               probe_count_ >= required_count ? last_probe_time_ : never);
  is_probing_ = last_request_time == never;
  const TimePoint suspect_time =
      add_duration(answer_time_, extend_timeout(config_.suspect_timeout, suspect_jitter_factor));
  if (now < suspect_time) {
    return suspect_time;
  }
  // The silence of a dormant or standby channel before its first request proves nothing.
  const TimePoint silence_start =
      std::max(progress_time_, request_time - config_.idle_report_interval - answer_margin);
  const TimePoint down_time =
      std::max(silence_start + extend_timeout(config_.down_timeout, down_jitter_factor),
               add_duration(last_request_time, expectation.round_trip_time + margin));
  if (now < down_time) {
    state_ = ChannelState::suspect;
    return down_time;
  }
  state_ = ChannelState::down;
  is_probing_ = false;
  return never;
}

}  // namespace zephyr
