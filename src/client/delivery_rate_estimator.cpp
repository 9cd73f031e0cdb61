#include "client/delivery_rate_estimator.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

/// 4 Mbit/s. It only sizes the first window.
constexpr double initial_bytes_per_second = 500'000;
/// A sample also covers a round trip, since a window may be delivered in one burst.
constexpr Duration min_sample_duration = 100ms;
/// A byte is overdue after the round trip plus this time, which covers jitter.
constexpr Duration overdue_margin = 30ms;
/// Two packets; one lost packet or a delayed acknowledgement is no sign of a queue.
constexpr uint64_t min_overdue_bytes = 3000;
/// Exceeds the usual keyframe interval, since a keyframe may be the only burst that queues.
constexpr Duration sample_lifetime = 2500ms;
/// A sample within this margin confirms the round trip.
constexpr Duration round_trip_margin = 20ms;
/// Times without a confirmation.
constexpr Duration drain_delay = 1500ms;
constexpr Duration round_trip_lifetime = 2s;
/// A path that delivers less than this share of its recent rate is not full of the stream's bytes.
constexpr double max_underuse_ratio = 0.75;

}  // namespace

DeliveryRateEstimator::DeliveryRateEstimator() : bytes_per_second_(initial_bytes_per_second) {
  samples_.fill(initial_bytes_per_second);
}

void DeliveryRateEstimator::record_progress(uint64_t sent_bytes, uint64_t delivered_bytes,
                                            Duration min_round_trip_time, TimePoint now) {
  min_round_trip_time_ = min_round_trip_time;
  if (history_.empty()) {
    round_trip_time_ = min_round_trip_time;
    confirmation_time_ = now;
    history_.push_back({now, sent_bytes, delivered_bytes});
    return;
  }
  const Progress previous = history_.back();
  delivered_bytes = std::max(delivered_bytes, previous.delivered_bytes);
  if (delivered_bytes > previous.delivered_bytes) {
    const auto send =
        std::ranges::lower_bound(history_, delivered_bytes, {}, &Progress::sent_bytes);
    const TimePoint send_time = send == history_.end() ? now : send->time;
    add_round_trip_sample(std::max(now - send_time, min_round_trip_time),
                          send == history_.end() || send->is_drained, now);
    if (send != history_.end()) {
      detect_foreign_queue(now - send_time, delivered_bytes - send->delivered_bytes, now);
    }
  }
  const TimePoint due_time = now - round_trip_time_ - overdue_margin;
  const Duration sample_duration = std::max(min_sample_duration, round_trip_time_);
  const Progress& sample_start = find_progress(now - sample_duration);
  if (const Progress& due = find_progress(due_time);
      due.time <= due_time && due.sent_bytes >= delivered_bytes + min_overdue_bytes) {
    add_busy_interval(delivered_bytes - previous.delivered_bytes, now - previous.time, now);
  } else {
    stalled_duration_ = {};
    const double lower_bound = static_cast<double>(delivered_bytes - sample_start.delivered_bytes) /
                               to_seconds(std::max(now - sample_start.time, sample_duration));
    for (double& sample : samples_) {
      sample = std::max(sample, lower_bound);
    }
  }
  auto sorted = samples_;
  std::ranges::sort(sorted);
  bytes_per_second_ = sorted[sorted.size() / 2];

  const bool is_drained = static_cast<double>(previous.sent_bytes) <=
                          static_cast<double>(delivered_bytes) + compute_drain_window();
  history_.push_back({now, sent_bytes, delivered_bytes, is_drained});
  while (history_[1].time <= std::min(due_time, now - sample_duration) &&
         history_.front().sent_bytes <= delivered_bytes) {
    history_.pop_front();
  }
}

bool DeliveryRateEstimator::needs_drain(TimePoint now) const {
  // An empty pipe has drained, and yields no sample unless something is sent.
  return now - confirmation_time_ >= drain_delay && !history_.empty() &&
         history_.back().sent_bytes > history_.back().delivered_bytes;
}

double DeliveryRateEstimator::compute_drain_window() const {
  return std::max(min_window_bytes, bytes_per_second_ * to_seconds(std::max(min_round_trip_time_,
                                                                            round_trip_time_ / 2)));
}

bool DeliveryRateEstimator::is_rate_limited(TimePoint now) const {
  return last_sample_time_ >= now - sample_lifetime;
}

const DeliveryRateEstimator::Progress& DeliveryRateEstimator::find_progress(TimePoint time) const {
  const auto later = std::ranges::upper_bound(history_, time, {}, &Progress::time);
  return later == history_.begin() ? *later : *std::prev(later);
}

void DeliveryRateEstimator::add_round_trip_sample(Duration sample, bool is_drained, TimePoint now) {
  // Any other sample includes the stream's own queue, which a higher estimate would lengthen.
  if (is_drained) {
    least_unconfirming_sample_ = std::min(least_unconfirming_sample_, sample);
  }
  if (is_drained && now - confirmation_time_ >= round_trip_lifetime) {
    round_trip_time_ = sample = least_unconfirming_sample_;
  }
  if (sample <= round_trip_time_ + round_trip_margin) {
    round_trip_time_ = std::min(round_trip_time_, sample);
    confirmation_time_ = now;
    least_unconfirming_sample_ = Duration::max();
  }
}

void DeliveryRateEstimator::detect_foreign_queue(Duration sample, uint64_t byte_count,
                                                 TimePoint now) {
  if (sample <= round_trip_time_ + max_queue_delay) {
    long_queue_.reset();
    return;
  }
  LongQueue& queue = long_queue_ ? *long_queue_ : long_queue_.emplace(now);
  const TimePoint send_time = now - sample;
  // An earlier byte's rate may be that before a drop of the capacity.
  if (send_time < queue.start_time) {
    return;
  }
  // With a smaller window, the stream's own queue shortens, and the rate stays. Behind another
  // queue the rate falls instead, which shrinks the window further.
  const double bytes_per_second = static_cast<double>(byte_count) / to_seconds(sample);
  if (bytes_per_second >= max_underuse_ratio * queue.max_bytes_per_second) {
    queue = {queue.start_time, std::max(queue.max_bytes_per_second, bytes_per_second)};
    return;
  }
  queue.underuse_start_time = std::min(queue.underuse_start_time, now);
  queue.least_round_trip = std::min(queue.least_round_trip, sample);
  if (send_time >= queue.underuse_start_time) {
    round_trip_time_ = queue.least_round_trip;
    confirmation_time_ = now;
    least_unconfirming_sample_ = Duration::max();
    for (double& rate : samples_) {
      rate = std::max(rate, queue.max_bytes_per_second);
    }
    long_queue_.reset();
  }
}

void DeliveryRateEstimator::add_busy_interval(uint64_t delivered_bytes, Duration duration,
                                              TimePoint now) {
  stalled_duration_ += duration;
  if (delivered_bytes == 0) {
    return;
  }
  busy_bytes_ += delivered_bytes;
  busy_duration_ += std::exchange(stalled_duration_, {});
  if (busy_duration_ >= std::max(min_sample_duration, round_trip_time_)) {
    std::shift_left(samples_.begin(), samples_.end(), 1);
    samples_.back() = static_cast<double>(std::exchange(busy_bytes_, 0)) /
                      to_seconds(std::exchange(busy_duration_, {}));
    last_sample_time_ = now;
  }
}

}  // namespace zephyr
