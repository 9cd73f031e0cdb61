#include "link/delay_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zephyr {
namespace {

constexpr Duration minimum_period = 1s;
/// Long enough that a standing queue does not become the minimum.
constexpr Duration round_trip_minimum_period = 15s;
/// Clock drift during a standby channel's report interval stays below this.
constexpr Duration negative_round_trip_tolerance = 5ms;
constexpr double sample_weight = 1.0 / 8;
/// Of one direction. A shorter queue, as at a stall of a host, only raises the smoothed delay.
constexpr Duration max_smoothing_lag = 100ms;
/// Covers the interval of a lane's reports and that of the control thread's samples.
constexpr Duration queue_peak_lifetime = 150ms;

}  // namespace

void DelayEstimator::MovingAverage::add_sample(Duration sample, double weight) {
  const auto sample_us = static_cast<double>(std::max(sample, Duration::zero()).count());
  deviation_us.add_sample(std::abs(sample_us - value_us.get_mean()), weight == 1 ? 0 : weight);
  value_us.add_sample(sample_us, weight);
  last_samples = {last_samples.back(), sample};
}

DelayEstimator::DelayEstimator(double max_drift_ppm, const DelaySample& first_sample,
                               std::optional<Duration> known_base_delay,
                               const KnownAsymmetry& known_asymmetry, TimePoint now)
    : clock_offset_(max_drift_ppm, first_sample, known_base_delay, known_asymmetry, now),
      recent_delays_(minimum_period, first_sample.outgoing - clock_offset_.get_min_offset(), now),
      recent_round_trips_(minimum_period, first_sample.get_round_trip_time(), now),
      min_round_trip_(round_trip_minimum_period, first_sample.get_round_trip_time(), now) {
  add_sample(first_sample, now);
}

void DelayEstimator::add_sample(const DelaySample& sample, TimePoint now) {
  const Duration round_trip_time = sample.get_round_trip_time();
  if (round_trip_time < -negative_round_trip_tolerance) {
    return;
  }
  clock_offset_.add_sample(sample, now);
  const Duration delay = sample.outgoing - clock_offset_.get_min_offset();
  recent_delays_.add_sample(delay, now);
  recent_round_trips_.add_sample(round_trip_time, now);
  min_round_trip_.add_sample(round_trip_time, now);

  ++sample_count_;
  const double weight = std::max(sample_weight, 1 / static_cast<double>(sample_count_));
  round_trip_.add_sample(round_trip_time, weight);
  delay_.add_sample(delay, weight);

  const Duration queue_delay =
      std::max(get_queue_delay(sample), std::exchange(max_incoming_queue_delay_, {}));
  if (queue_delay >= queue_peak_.delay || now >= queue_peak_.end_time + queue_peak_lifetime) {
    queue_peak_ = {queue_delay, now};
  }
}

Duration DelayEstimator::get_recent_round_trip_time() const {
  return std::max(get_round_trip_time(),
                  std::ranges::min(round_trip_.last_samples) - 2 * max_smoothing_lag);
}

Duration DelayEstimator::get_recent_delay() const {
  return std::max(get_delay(), std::ranges::min(delay_.last_samples) - max_smoothing_lag);
}

void DelayEstimator::add_incoming_sample(Duration incoming, Duration elapsed) {
  clock_offset_.add_incoming_sample(incoming, elapsed);
  max_incoming_queue_delay_ =
      std::max(max_incoming_queue_delay_,
               incoming + clock_offset_.get_min_offset() - clock_offset_.get_known_base_delay());
}

}  // namespace zephyr
