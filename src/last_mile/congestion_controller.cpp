#include "last_mile/congestion_controller.h"

#include "last_mile/feedback_writer.h"

namespace zephyr::last_mile {
namespace {

/// A viewer's first frame is a keyframe, which a slow start would deliver late.
constexpr double min_initial_bytes_per_second = 6e6 / 8;
/// On a short path, the initial rate is this much per round trip.
constexpr double initial_window_bytes = 32 << 10;
constexpr Duration min_initial_round_trip = 1ms;

/// The pacing rate over the estimate. The excess finds a higher rate, but builds a queue in the
/// network, which repairs cannot overtake. So it is small while the estimate is trusted.
constexpr double measured_gain = 1.1;
constexpr double stale_gain = 1.25;
constexpr double search_gain = 1.5;
constexpr double probe_gain = 2.5;
/// A measurement is too low if sending at its rate for this long leaves a shorter queue.
constexpr Duration min_saturation_time = 250ms;
constexpr Duration min_saturation_queue = 20ms;
/// A burst is one system call, and on most paths a whole frame.
constexpr Duration burst_time = 10ms;
constexpr size_t min_burst_bytes = 3 * max_packet_bytes;
constexpr size_t max_burst_bytes = size_t{128} << 10;

/// The queue at the bottleneck that the window permits.
constexpr Duration live_queue_time = 110ms;
constexpr Duration bulk_queue_time = 25ms;
/// A longer standing queue is another flow's, and yielding to it further would only starve this
/// one. The sender then keeps this share of the bottleneck, averaged over `contested_burst_time`.
constexpr Duration contested_queue_time = live_queue_time + 10ms;
constexpr double contested_share = 0.64;
constexpr Duration contested_burst_time = 400ms;
constexpr size_t min_window_bytes = 4 * max_packet_bytes;
constexpr size_t max_window_bytes = size_t{6} << 20;

/// A measured rate may be too low by this factor, and a lower bound by the second.
constexpr double measured_rate_tolerance = 1.15;
constexpr double unmeasured_rate_tolerance = 16;

double compute_initial_rate(Duration round_trip) {
  return std::max(min_initial_bytes_per_second,
                  initial_window_bytes / to_seconds(std::max(round_trip, min_initial_round_trip)));
}

}  // namespace

CongestionController::CongestionController(Duration initial_round_trip)
    : delays(initial_round_trip), capacity(compute_initial_rate(initial_round_trip)) {}

void CongestionController::reset_path() {
  const Duration round_trip = delays.get_min_round_trip();
  delays = DelayModel(round_trip);
  capacity = CapacityEstimator(
      std::min(capacity.get_bytes_per_second(), compute_initial_rate(round_trip)));
  pacer_ = {};
  pacing_time_ = {};
}

double CongestionController::select_pacing_gain(TimePoint now) const {
  const bool is_refuted =
      now - saturation_start_ >= min_saturation_time &&
      delays.get_latest_delay() - delays.get_standing_delay() < min_saturation_queue;
  if (!capacity.is_near_measurement() || is_refuted) {
    return search_gain;
  }
  return capacity.is_measured(now) ? measured_gain : stale_gain;
}

Duration CongestionController::record_send(size_t size, TimePoint now, bool is_probe) {
  if (now > pacing_time_ + get_burst_time() && pacer_.get_debt(now) == Duration::zero()) {
    saturation_start_ = now;
  }
  const Duration transmission_time = capacity.get_transmission_time(size);
  in_flight_bytes_ += size;
  const double gain = is_probe ? probe_gain : select_pacing_gain(now);
  pacer_.consume_tokens(std::chrono::ceil<Duration>(transmission_time / gain), now);
  if (pacer_.get_debt(now) >= get_burst_time()) {
    pacing_time_ = pacer_.get_ready_time(get_burst_time() / 4);
  }
  if (is_contested()) {
    share_.consume_tokens(std::chrono::ceil<Duration>(transmission_time / contested_share), now);
    if (share_.get_debt(now) >= contested_burst_time) {
      pacing_time_ =
          std::max(pacing_time_, share_.get_ready_time(contested_burst_time - get_burst_time()));
    }
  }
  return delays.add_packet(now, transmission_time);
}

size_t CongestionController::compute_send_budget(Lane lane, TimePoint now) const {
  // At the measured gain, which is the lowest, so that the budget never exceeds the pacer's.
  double time_s = to_seconds(get_burst_time() - pacer_.get_debt(now)) * measured_gain;
  if (is_contested()) {
    time_s =
        std::min(time_s, to_seconds(contested_burst_time - share_.get_debt(now)) * contested_share);
  }
  const size_t window_bytes = get_window_bytes(lane);
  return std::min(window_bytes - std::min(in_flight_bytes_, window_bytes),
                  static_cast<size_t>(std::max(time_s, 0.0) * capacity.get_bytes_per_second()));
}

TimePoint CongestionController::estimate_earliest_arrival(size_t byte_count, TimePoint now) const {
  const Duration standing_delay = delays.get_standing_delay();
  const Duration rate_dependent_delay =
      delays.get_queue_delay(now) - standing_delay + capacity.get_transmission_time(byte_count);
  const double tolerance =
      capacity.is_measured(now) ? measured_rate_tolerance : unmeasured_rate_tolerance;
  return now + delays.get_min_round_trip() / 2 + standing_delay +
         std::chrono::floor<Duration>(rate_dependent_delay / tolerance);
}

bool CongestionController::is_contested() const {
  return delays.get_standing_delay() > contested_queue_time;
}

double CongestionController::get_available_bytes_per_second() const {
  if (is_contested()) {
    return contested_share * capacity.get_bytes_per_second();
  }
  const Duration cycle =
      delays.get_min_round_trip() + delays.get_standing_delay() + FeedbackWriter::max_delay;
  return std::min(capacity.get_bytes_per_second(),
                  static_cast<double>(get_window_bytes(Lane::live)) / to_seconds(cycle));
}

size_t CongestionController::get_window_bytes(Lane lane) const {
  const Duration time =
      delays.get_min_round_trip() + FeedbackWriter::max_delay +
      (lane == Lane::live ? live_queue_time : bulk_queue_time) +
      (lane == Lane::live && is_contested() ? delays.get_standing_delay() / 2 : Duration::zero());
  return std::clamp(static_cast<size_t>(capacity.get_bytes_per_second() * to_seconds(time)),
                    min_window_bytes, max_window_bytes);
}

Duration CongestionController::get_burst_time() const {
  return std::clamp(burst_time, capacity.get_transmission_time(min_burst_bytes),
                    capacity.get_transmission_time(max_burst_bytes));
}

}  // namespace zephyr::last_mile
