#include "link/delay_estimator.h"

#include <cmath>

namespace zephyr {
namespace {

constexpr Duration minimum_period = 1s;
/// Long enough that a standing queue does not become the minimum.
constexpr Duration round_trip_minimum_period = 15s;
/// The offset follows the minima freely until this time has passed and this many samples arrived.
constexpr Duration settling_time = 2s;
constexpr uint64_t settling_sample_count = 20;
constexpr Duration negative_delay_tolerance = 5ms;
/// Negative delays for this long mean that a monotonic clock jumped, as in a VM migration.
constexpr Duration clock_jump_timeout = 250ms;
constexpr double sample_weight = 1.0 / 8;

}  // namespace

void DelayEstimator::MovingAverage::add_sample(Duration sample, double weight) {
  const double error_us = static_cast<double>(std::max(sample, Duration::zero()).count()) - mean_us;
  mean_us += weight * error_us;
  deviation_us += weight == 1 ? 0 : weight * (std::abs(error_us) - deviation_us);
}

DelayEstimator::DelayEstimator(double max_drift_ppm, const DelaySample& first_sample, TimePoint now)
    : max_drift_ppm_(max_drift_ppm),
      min_outgoing_(minimum_period, first_sample.outgoing, now),
      min_incoming_(minimum_period, first_sample.incoming, now),
      min_round_trip_(round_trip_minimum_period, first_sample.outgoing + first_sample.incoming,
                      now),
      lowest_base_delay_(get_base_delay()),
      start_time_(now),
      last_sample_time_(now) {
  add_sample(first_sample, now);
}

void DelayEstimator::add_sample(const DelaySample& sample, TimePoint now) {
  const bool is_settled =
      sample_count_ >= settling_sample_count && now - start_time_ >= settling_time;
  const Duration lower_delay =
      std::min(sample.outgoing - get_clock_offset(), sample.incoming + get_clock_offset());
  if (is_settled && lower_delay < -negative_delay_tolerance) {
    inconsistent_since_ = std::min(inconsistent_since_, now);
    if (now - inconsistent_since_ >= clock_jump_timeout) {
      *this = DelayEstimator(max_drift_ppm_, sample, now);
    }
    return;
  }
  inconsistent_since_ = never;

  min_outgoing_.add_sample(sample.outgoing, now);
  min_incoming_.add_sample(sample.incoming, now);
  min_round_trip_.add_sample(sample.outgoing + sample.incoming, now);
  const double target_us =
      static_cast<double>((min_outgoing_.get_minimum() - min_incoming_.get_minimum()).count()) / 2;
  // A shorter round trip than ever before shows that the offset came from a delayed direction.
  const Duration correction = std::max(lowest_base_delay_ - get_base_delay(), Duration::zero());
  lowest_base_delay_ -= correction;
  const double max_step_us =
      to_seconds(std::max(now - last_sample_time_, Duration::zero())) * max_drift_ppm_ +
      static_cast<double>(correction.count());
  offset_us_ = is_settled
                   ? std::clamp(target_us, offset_us_ - max_step_us, offset_us_ + max_step_us)
                   : target_us;
  last_sample_time_ = std::max(last_sample_time_, now);

  ++sample_count_;
  const double weight = std::max(sample_weight, 1 / static_cast<double>(sample_count_));
  round_trip_.add_sample(sample.outgoing + sample.incoming, weight);
  delay_.add_sample(sample.outgoing - get_clock_offset(), weight);
}

}  // namespace zephyr
