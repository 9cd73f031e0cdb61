#include "routing/capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zephyr {
namespace {

constexpr Duration base_ratio_time_constant = 2s;
constexpr Duration measurement_time_constant = 20ms;
/// A congested link fails to deliver this share of what it is sent, beyond its random loss.
constexpr double min_shortfall_ratio = 0.04;
/// The evidence for a reduction.
constexpr double min_shortfall_bytes = 8000;
constexpr Duration min_shortfall_duration = 5ms;
/// The estimate is this share of the measured capacity, so that the queue drains.
constexpr double drain_factor = 0.9;
/// Beyond a round trip, until the channels have been told of a reduction and have reported.
constexpr Duration feedback_margin = 30ms;
/// Pacing at a correct estimate shortens the queue by three times the second value in the first.
constexpr Duration drain_time = 250ms;
constexpr Duration min_drained_delay = 8ms;
/// A link that carries less than this share of its measured capacity cannot overflow, or keep a
/// queue.
constexpr double min_overflowing_share = 0.95;
constexpr double min_saturated_share = 0.85;
/// A standing queue takes back the growth at this multiple of its rate, before the queue overflows.
/// So the estimate still rises on a link that has one for under a sixth of the time.
constexpr double growth_reversal_factor = 5;
/// Above the measured capacity the growth slows to this share, so that the queue which it causes is
/// reported before it overflows, also on a long link.
constexpr double excess_growth_share = 0.3;
/// It needs a load of this share of the estimate. Without a load, nothing would contradict it until
/// a stream that does not fit has returned.
constexpr double min_busy_share = 0.5;
/// Delivering this multiple of the measured capacity without a queue disproves the measurement.
constexpr double disproof_factor = 1.2;
/// A queue is reported within this time.
constexpr Duration min_disproof_duration = 120ms;
/// What that excess adds up to. It exceeds a shaper's bursts and the error of a queue's length.
constexpr Duration disproof_queue_delay = 60ms;

}  // namespace

void CapacityEstimator::add_sample(const LinkSample& sample, double configured_capacity_bps,
                                   Duration elapsed, TimePoint now) {
  const bool is_congested = detect_congestion(sample, elapsed);
  // A link that carries about its configured capacity overflows only while the shares adapt.
  const double measured_bps = sample.delivered_bps / base_delivery_ratio_.get_mean();
  if (is_queue_released(sample, elapsed)) {
    estimate_ = experiment_ ? experiment_->previous_estimate : std::nullopt;
    experiment_.reset();
  } else if (experiment_) {
    review_experiment(sample, is_congested, elapsed, now);
  } else if (shortfall_bytes_ >= min_shortfall_bytes &&
             shortfall_duration_ >= min_shortfall_duration &&
             measured_bps < drain_factor * configured_capacity_bps) {
    experiment_ = {.previous_estimate = estimate_,
                   .feedback_time = now + sample.min_round_trip + feedback_margin};
    reduce_capacity({measured_bps, drain_factor * measured_bps}, sample, now);
  } else if (estimate_) {
    probe_capacity(sample, elapsed);
  }
  if (find_capacity_bps() >= configured_capacity_bps) {
    estimate_.reset();
    experiment_.reset();
  }
}

bool CapacityEstimator::detect_congestion(const LinkSample& sample, Duration elapsed) {
  if (!sample.is_queued && sample.sent_bps > 0) {
    base_delivery_ratio_.add_sample(std::clamp(sample.delivered_bps / sample.sent_bps, 0.5, 1.0),
                                    Ewma::compute_weight(elapsed, base_ratio_time_constant));
  }
  const double shortfall_bps =
      base_delivery_ratio_.get_mean() * sample.sent_bps - sample.delivered_bps;
  if (!sample.is_queued || sample.delivered_bps == 0 ||
      shortfall_bps <= min_shortfall_ratio * sample.sent_bps) {
    shortfall_bytes_ = 0;
    shortfall_duration_ = {};
    return false;
  }
  shortfall_bytes_ += shortfall_bps / 8 * to_seconds(elapsed);
  shortfall_duration_ += from_seconds(shortfall_bps / sample.sent_bps * to_seconds(elapsed));
  return true;
}

bool CapacityEstimator::is_queue_released(const LinkSample& sample, Duration elapsed) {
  if (!estimate_) {
    expected_queue_delay_ = sample.queue_delay;
  } else {
    // In `elapsed`, the link delivers the datagrams that were sent in this multiple of it.
    const double speed_ratio =
        disproof_factor * estimate_->measured_bps / std::max(sample.sent_bps, 1.0);
    const Duration drained_delay =
        from_seconds(std::max(speed_ratio - 1, 0.0) * to_seconds(elapsed));
    expected_queue_delay_ = std::max(expected_queue_delay_ - drained_delay, Duration{});
  }
  // A repeated value is an old measurement.
  if (std::exchange(last_queue_delay_, sample.queue_delay) != sample.queue_delay) {
    expected_queue_delay_ = std::max(expected_queue_delay_, sample.queue_delay);
  }
  if (!estimate_ || sample.is_queued ||
      expected_queue_delay_ - sample.queue_delay < disproof_queue_delay) {
    return false;
  }
  expected_queue_delay_ = {};
  return true;
}

void CapacityEstimator::reduce_capacity(const Estimate& estimate, const LinkSample& sample,
                                        TimePoint now) {
  ++reduction_count_;
  estimate_ = estimate;
  excess_duration_ = {};
  experiment_->max_delay = sample.delay;
  experiment_->end_time =
      now + sample.min_round_trip / 2 + sample.delay + feedback_margin + drain_time;
}

void CapacityEstimator::review_experiment(const LinkSample& sample, bool is_congested,
                                          Duration elapsed, TimePoint now) {
  Experiment& experiment = *experiment_;
  experiment.max_delay = std::max(experiment.max_delay, sample.delay);
  // The first sum can include the reports of nodes from before the congestion.
  if (is_congested && now < experiment.feedback_time) {
    const double factor = std::lerp(
        1.0, sample.delivered_bps / base_delivery_ratio_.get_mean() / estimate_->measured_bps,
        Ewma::compute_weight(elapsed, measurement_time_constant));
    *estimate_ = {factor * estimate_->measured_bps, factor * estimate_->capacity_bps};
  }
  // A loss that ends before the first reduction can have had an effect has another cause.
  const bool is_transient =
      !experiment.previous_estimate && !is_congested && now < experiment.feedback_time;
  if (!is_transient && now < experiment.end_time) {
    return;
  }
  const bool is_draining =
      !sample.is_queued || sample.delay < experiment.max_delay - min_drained_delay;
  if (is_transient) {
    estimate_.reset();
  } else if (!is_draining) {
    const double carried_bps = sample.delivered_bps / base_delivery_ratio_.get_mean();
    if (carried_bps >
        (is_congested ? min_overflowing_share : min_saturated_share) * estimate_->measured_bps) {
      // The shares of the channels, or the estimate, may still add up to the real capacity.
      reduce_capacity({estimate_->measured_bps, drain_factor * estimate_->capacity_bps}, sample,
                      now);
      return;
    }
    // The delay does not depend on the rate, so the loss is random.
    estimate_ = experiment.previous_estimate;
    if (is_congested) {
      base_delivery_ratio_ = Ewma(std::max(sample.delivered_bps / sample.sent_bps, 0.5));
    }
  }
  experiment_.reset();
  shortfall_bytes_ = 0;
  shortfall_duration_ = {};
}

void CapacityEstimator::probe_capacity(const LinkSample& sample, Duration elapsed) {
  const double growth = config_.capacity_growth_per_second * to_seconds(elapsed);
  double& capacity_bps = estimate_->capacity_bps;
  double growth_share = 1;
  if (capacity_bps > estimate_->measured_bps) {
    growth_share = sample.sent_bps > min_busy_share * capacity_bps ? excess_growth_share : 0;
  }
  capacity_bps = sample.is_queued ? std::clamp(drain_factor * estimate_->measured_bps,
                                               capacity_bps / (1 + growth_reversal_factor * growth),
                                               capacity_bps)
                                  : capacity_bps * (1 + growth_share * growth);
  const bool exceeds_measurement =
      !sample.is_queued && sample.delivered_bps > disproof_factor * estimate_->measured_bps;
  excess_duration_ = exceeds_measurement ? excess_duration_ + elapsed : Duration{};
  // The queue that a link of the measured capacity would have built at the current rate.
  const double excess_delay_s =
      (sample.delivered_bps / estimate_->measured_bps - 1) * to_seconds(excess_duration_);
  if (excess_duration_ > min_disproof_duration &&
      excess_delay_s > to_seconds(disproof_queue_delay)) {
    estimate_.reset();
  }
}

}  // namespace zephyr
