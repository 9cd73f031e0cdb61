#include "protocols/webrtc/rtp_path_estimator.h"

#include <algorithm>

#include "protocols/counter_unwrapping.h"

namespace zephyr {
namespace {

/// Under half of the sequence number space.
constexpr size_t max_unreported_count = 1 << 14;
constexpr Duration minimum_period = 10s;
constexpr int max_loss_sample_count = 1000;
/// libwebrtc reports every 50 to 250 ms.
constexpr Duration max_report_interval = 250ms;

/// Jitter distorts the rate of a shorter train; a longer one is split into samples.
constexpr size_t min_train_bytes = 20'000;
constexpr Duration max_train_duration = 100ms;
/// A packet that was sent this long before its predecessor left the bottleneck queued behind it,
/// whatever the jitter.
constexpr Duration min_certain_queue_delay = 40ms;
/// A train is over if the bottleneck idles this long, as when the sending thread is late.
constexpr Duration max_train_idle_time = 10ms;
/// A longer pause between arrivals is a stall of the radio, which says nothing about its rate.
constexpr Duration max_arrival_gap = 100ms;
/// A train that arrives this much more slowly than it was sent has saturated the bottleneck.
constexpr double min_saturated_stretch = 1.15;
/// The rate is the median of this many samples.
constexpr size_t rate_sample_count = 3;
constexpr Duration rate_sample_lifetime = 5s;
constexpr double min_bytes_per_second = 100e3 / 8;
constexpr double max_bytes_per_second = 1e9 / 8;

void add_minimum_sample(std::optional<WindowedMinimum>& minimum, Duration sample, TimePoint now) {
  if (!minimum) {
    minimum.emplace(minimum_period, sample, now);
  }
  minimum->add_sample(sample, now);
}

}  // namespace

uint16_t RtpPathEstimator::record_transmission(const Transmission& transmission) {
  if (unreported_.size() == max_unreported_count) {
    unreported_.pop_front();
    ++first_sequence_;
  }
  unreported_.push_back(transmission);
  add_to_queue(transmission);
  return static_cast<uint16_t>(first_sequence_ + std::ssize(unreported_) - 1);
}

void RtpPathEstimator::add_to_queue(const Transmission& transmission) {
  drain_time_ = std::max(drain_time_, transmission.time) +
                from_seconds(static_cast<double>(transmission.ip_bytes) / bytes_per_second_);
}

void RtpPathEstimator::handle_report(const TransportReport& report, TimePoint now,
                                     const OutcomeHandler& handle_outcome) {
  const int64_t base_sequence = unwrap_counter<16>(report.base_sequence, first_sequence_);
  const int64_t end_sequence = base_sequence + std::ssize(report.arrival_offsets);
  if (end_sequence <= first_sequence_ || end_sequence > first_sequence_ + std::ssize(unreported_)) {
    return;
  }
  // The bound keeps a viewer that only jumps forward from overflowing the times.
  reference_time_ = unwrap_counter<24>(report.reference_time, reference_time_) % (int64_t{1} << 40);
  std::optional<Duration> round_trip;
  for (; first_sequence_ < end_sequence; ++first_sequence_) {
    const Transmission transmission = unreported_.front();
    unreported_.pop_front();
    if (first_sequence_ < base_sequence) {
      train_.reset();
      handle_outcome(transmission, Outcome::unreported);
      continue;
    }
    const std::optional<Duration> offset = report.arrival_offsets[first_sequence_ - base_sequence];
    loss_sample_count_ = std::min(loss_sample_count_ + 1, max_loss_sample_count);
    loss_ratio_.add_sample(offset ? 0 : 1, 1.0 / loss_sample_count_);
    if (offset) {
      record_arrival(transmission, TransportReport::ReferenceTime(reference_time_) + *offset, now);
      round_trip = now - transmission.time;
    }
    handle_outcome(transmission, offset ? Outcome::received : Outcome::lost);
  }
  if (round_trip) {
    round_trip_s_.add_sample(to_seconds(*round_trip), min_round_trip_ ? 1.0 / 8 : 1);
    add_minimum_sample(min_round_trip_, *round_trip, now);
    report_time_ = now;
    drain_time_ = std::min(get_departure_time(train_->last_arrival), now);
    for (const Transmission& transmission : unreported_) {
      add_to_queue(transmission);
    }
  }
}

void RtpPathEstimator::record_arrival(const Transmission& transmission, Duration arrival,
                                      TimePoint now) {
  add_minimum_sample(min_one_way_delay_, arrival - transmission.time.time_since_epoch(), now);
  if (train_) {
    const Duration wait = get_departure_time(train_->last_arrival) - transmission.time;
    const bool has_queued =
        wait > (transmission.continues_train ? -max_train_idle_time : min_certain_queue_delay);
    if (has_queued && arrival - train_->last_arrival < max_arrival_gap) {
      train_->last_send_time = transmission.time;
      train_->last_arrival = std::max(train_->last_arrival, arrival);
      train_->ip_bytes += transmission.ip_bytes;
      if (arrival - train_->first_arrival < max_train_duration) {
        return;
      }
      add_rate_sample(*train_, now);
    } else if (train_->ip_bytes >= min_train_bytes) {
      add_rate_sample(*train_, now);
    }
  }
  train_ = Train{transmission.time, transmission.time, arrival, arrival};
}

void RtpPathEstimator::add_rate_sample(const Train& train, TimePoint now) {
  const double arrival_s = to_seconds(std::max(train.last_arrival - train.first_arrival, 1000us));
  const double sample = std::clamp(static_cast<double>(train.ip_bytes) / arrival_s,
                                   min_bytes_per_second, max_bytes_per_second);
  const Duration queue_delay = get_departure_time(train.last_arrival) - train.last_send_time;
  if (queue_delay < min_certain_queue_delay &&
      arrival_s <
          min_saturated_stretch * to_seconds(train.last_send_time - train.first_send_time)) {
    if (sample > bytes_per_second_) {
      bytes_per_second_ = sample;
      rate_samples_.clear();
    }
    return;
  }
  if (rate_samples_.size() == rate_sample_count) {
    rate_samples_.erase(rate_samples_.begin());
  }
  rate_samples_.push_back(sample);
  rate_sample_time_ = now;
  std::vector<double> sorted_samples = rate_samples_;
  std::ranges::sort(sorted_samples);
  bytes_per_second_ = sorted_samples[sorted_samples.size() / 2];
}

bool RtpPathEstimator::is_rate_limited(TimePoint now) const {
  return !rate_samples_.empty() && now - rate_sample_time_ < rate_sample_lifetime;
}

Duration RtpPathEstimator::get_stall_duration(TimePoint now) const {
  if (!report_time_ || unreported_.empty()) {
    return Duration::zero();
  }
  const TimePoint expected_time =
      std::max(unreported_.front().time + get_mean_round_trip(), *report_time_);
  return std::max(now - expected_time - max_report_interval, Duration::zero());
}

}  // namespace zephyr
