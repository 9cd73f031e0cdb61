#include "link/capacity_estimator.h"

#include <cmath>
#include <utility>

namespace zephyr {
namespace {

constexpr Duration min_interval = 100ms;
constexpr uint64_t min_interval_bytes = 50'000;
constexpr Duration queue_baseline_period = 5s;
constexpr Duration standing_queue_delay = 15ms;
constexpr Duration min_standing_queue_duration = 40ms;
/// A congested interval delivers less than this share of what random loss alone would deliver.
constexpr double congested_delivery_ratio = 0.96;
/// A queue that drops less than this in an interval is evidence only if it is this deep: a host on
/// the path that is short of CPU for a moment builds a shallower one.
constexpr double min_dropped_bytes = 8000;
constexpr Duration deep_queue_delay = 150ms;
/// Delivering this multiple of the measured capacity without a queue disproves the measurement.
constexpr double delivery_disproof_factor = 1.2;
/// The limit is this share of the measured capacity, so that the queue drains.
constexpr double drain_factor = 0.93;
constexpr Duration limit_hold_time = 2s;
constexpr double limit_growth_per_second = 1.05;
/// A standing queue takes back the growth at this multiple of its rate, before the queue overflows.
/// So the limit still rises on a link that has one for under a sixth of the time.
constexpr int growth_reversal_factor = 5;

}  // namespace

bool CapacityEstimator::add_sample(const DeliverySample& sample, Duration scheduling_margin,
                                   TimePoint now) {
  const Duration delay = sample.arrival_time - sample.send_time;
  if (!interval_start_) {
    interval_start_ = sample;
    base_delay_.emplace(queue_baseline_period, delay, now);
  }
  base_delay_->add_sample(delay, now);
  queue_delay_ = delay - base_delay_->get_minimum();
  if (queue_delay_ - scheduling_margin <= standing_queue_delay) {
    queue_free_send_time_ = sample.send_time;
    is_draining_ = is_draining_ && sample.send_time < reduction_time_;
  }
  has_standing_queue_ = sample.send_time - queue_free_send_time_ > min_standing_queue_duration;
  const Duration elapsed = sample.send_time - std::exchange(last_send_time_, sample.send_time);
  if (has_standing_queue_ && growth_start_time_ < now) {
    growth_start_time_ = std::min(growth_start_time_ + (1 + growth_reversal_factor) * elapsed, now);
  }
  if (!is_draining_ && !is_confirmed_) {
    discard_limit();
  }
  interval_min_delay_ = std::min(interval_min_delay_, delay);
  if (sample.send_time - interval_start_->send_time < min_interval ||
      sample.arrival_time <= interval_start_->arrival_time ||
      sample.sent_bytes - interval_start_->sent_bytes < min_interval_bytes) {
    return false;
  }
  const bool is_reduced = evaluate_interval(sample, scheduling_margin, now);
  interval_start_ = sample;
  interval_min_delay_ = Duration::max();
  return is_reduced;
}

bool CapacityEstimator::evaluate_interval(const DeliverySample& end, Duration scheduling_margin,
                                          TimePoint now) {
  const DeliverySample& start = *interval_start_;
  const auto sent_bytes = static_cast<double>(end.sent_bytes - start.sent_bytes);
  const auto delivered_bytes = static_cast<double>(end.delivered_bytes - start.delivered_bytes);
  const double sent_bps = 8 * sent_bytes / to_seconds(end.send_time - start.send_time);
  const double delivered_bps =
      8 * delivered_bytes / to_seconds(end.arrival_time - start.arrival_time);
  const Interval interval{delivered_bps, delivered_bps / sent_bps};
  if (start.send_time < reduction_time_) {
    return false;  // These datagrams were sent before the limit applied.
  }
  const Duration queue_delay = interval_min_delay_ - base_delay_->get_minimum() - scheduling_margin;
  const bool has_queue = queue_delay > standing_queue_delay;
  if (!has_queue) {
    base_delivery_ratio_.add_sample(std::clamp(interval.delivery_ratio, 0.5, 1.0), 1.0 / 16);
    if (delivered_bps > delivery_disproof_factor * limit_bps_ / drain_factor) {
      limit_bps_ = std::numeric_limits<double>::infinity();
    }
  }
  if (!has_queue ||
      interval.delivery_ratio > congested_delivery_ratio * base_delivery_ratio_.get_mean()) {
    congested_interval_.reset();
    unverified_reduction_.reset();
    return false;
  }
  if (!congested_interval_) {
    congested_interval_ = interval;  // One interval alone can be a delay step or a pause.
    return false;
  }
  if (queue_delay < deep_queue_delay &&
      base_delivery_ratio_.get_mean() * sent_bytes - delivered_bytes < min_dropped_bytes) {
    return false;
  }
  const Interval mean{(interval.delivered_bps + congested_interval_->delivered_bps) / 2,
                      (interval.delivery_ratio + congested_interval_->delivery_ratio) / 2};
  congested_interval_.reset();
  return reduce_limit(mean, now);
}

bool CapacityEstimator::reduce_limit(const Interval& interval, TimePoint now) {
  if (unverified_reduction_ &&
      std::abs(interval.delivery_ratio - unverified_reduction_->delivery_ratio) <
          (base_delivery_ratio_.get_mean() - unverified_reduction_->delivery_ratio) / 2) {
    // Sending less did not lower the loss: the cause is random loss together with a delay step.
    discard_limit();
    base_delay_.emplace(queue_baseline_period, interval_min_delay_, now);
    base_delivery_ratio_ = Ewma(interval.delivery_ratio);
    return false;
  }
  limit_bps_ = drain_factor * interval.delivered_bps / base_delivery_ratio_.get_mean();
  reduction_time_ = now;
  growth_start_time_ = now + limit_hold_time;
  is_draining_ = true;
  unverified_reduction_ = interval;
  return true;
}

void CapacityEstimator::discard_limit() {
  limit_bps_ = std::numeric_limits<double>::infinity();
  unverified_reduction_.reset();
}

double CapacityEstimator::get_limit_bps(TimePoint now) const {
  if (std::isinf(limit_bps_) || now < growth_start_time_) {
    return limit_bps_;
  }
  return limit_bps_ * std::pow(limit_growth_per_second, to_seconds(now - growth_start_time_));
}

}  // namespace zephyr
