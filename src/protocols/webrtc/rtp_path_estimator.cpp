#include "protocols/webrtc/rtp_path_estimator.h"

#include <algorithm>

#include "protocols/counter_unwrapping.h"

namespace zephyr {
namespace {

/// Under half of the sequence number space.
constexpr size_t max_unreported_count = 1 << 14;
constexpr Duration report_timeout = 1s;
/// libwebrtc reports every 50 to 250 ms.
constexpr Duration max_report_interval = 250ms;
/// Keeps a viewer whose clock only jumps from overflowing the arrival times.
constexpr int64_t max_reference_time = int64_t{1} << 36;

}  // namespace

uint16_t RtpPathEstimator::record_transmission(Transmission transmission) {
  if (unreported_.size() == max_unreported_count) {
    take_transmission();
  }
  transmission.predicted_delay = controller_.record_send(transmission.ip_bytes, transmission.time);
  unreported_.push_back(transmission);
  return static_cast<uint16_t>(unreported_.get_end() - 1);
}

RtpPathEstimator::Transmission RtpPathEstimator::take_transmission() {
  const Transmission transmission = unreported_.front();
  unreported_.pop_front();
  controller_.remove_from_flight(transmission.ip_bytes);
  return transmission;
}

void RtpPathEstimator::expire_transmissions(TimePoint now) {
  while (!unreported_.empty() && now - unreported_.front().time > report_timeout) {
    take_transmission();
  }
}

void RtpPathEstimator::handle_report(const TransportReport& report, TimePoint now,
                                     const OutcomeHandler& handle_outcome) {
  const int64_t base_sequence = unwrap_counter<16>(report.base_sequence, get_first_sequence());
  const int64_t end_sequence = base_sequence + std::ssize(report.arrival_offsets);
  if (end_sequence <= get_first_sequence() ||
      std::cmp_greater(end_sequence, unreported_.get_end())) {
    return;
  }
  report_time_ = now;
  reference_time_ = unwrap_counter<24>(report.reference_time, reference_time_) % max_reference_time;
  last_mile::DelayModel& delays = controller_.delays;
  while (get_first_sequence() < end_sequence) {
    const int64_t sequence = get_first_sequence();
    const Transmission sent = take_transmission();
    if (sequence < base_sequence) {
      handle_outcome(sent, Outcome::unreported);
      continue;
    }
    const std::optional<Duration> offset = report.arrival_offsets[sequence - base_sequence];
    if (!offset) {
      controller_.losses.record_loss(sequence);
      controller_.capacity.record_loss();
      handle_outcome(sent, Outcome::lost);
      continue;
    }
    const TimePoint arrival_time(TransportReport::ReferenceTime(reference_time_) + *offset);
    const Duration delay =
        delays.record_delivery(arrival_time - sent.time, sent.predicted_delay, now);
    controller_.capacity.record_delivery({sent.time, arrival_time, delay, sent.ip_bytes}, delays,
                                         now);
    controller_.losses.record_delivery();
    if (get_first_sequence() == end_sequence) {
      delays.record_round_trip(now - sent.time, now);
      delays.set_drain_time(std::min(sent.time + delay, now));
      for (uint64_t number = end_sequence; number < unreported_.get_end(); ++number) {
        const Transmission& later = unreported_[number];
        delays.add_packet(later.time, controller_.capacity.get_transmission_time(later.ip_bytes));
      }
    }
    handle_outcome(sent, Outcome::received);
  }
  controller_.capacity.evaluate_loss(delays.get_smoothed_round_trip(), now);
}

Duration RtpPathEstimator::get_stall_duration(TimePoint now) const {
  if (!report_time_ || unreported_.empty()) {
    return Duration::zero();
  }
  const TimePoint expected_time = std::max(
      unreported_[unreported_.get_begin()].time + controller_.delays.get_smoothed_round_trip(),
      *report_time_);
  return std::max(now - expected_time - max_report_interval, Duration::zero());
}

}  // namespace zephyr
