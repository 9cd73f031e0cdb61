#include "link/clock_offset_estimator.h"

#include <utility>

namespace zephyr {
namespace {

constexpr Duration recent_sample_period = 1s;
/// A delay of both directions that lasts for one to two periods becomes part of the base delay.
constexpr Duration base_delay_period = 300s;
/// Longer than a stall of a host's network, which delays both directions.
constexpr Duration common_delay_period = 15s;
/// A shorter round trip counts once two successive periods have had it. A step of the wall clock
/// falsifies the kernel timestamps of the datagrams that are unread at that moment.
constexpr Duration confirmation_period = 100ms;
/// Differences up to this are jitter.
constexpr Duration offset_tolerance = 2ms;
/// Covers the jitter of a single sample.
constexpr Duration max_unchanged_delay_difference = 10ms;
/// Clock rates differ by under 1/20, as leases assume. A faster change is a false kernel timestamp.
constexpr int max_drift_divisor = 20;

double to_microseconds(Duration duration) {
  return static_cast<double>(duration.count());
}

Duration to_one_way_delay(Duration round_trip_time) {
  return std::max(round_trip_time / 2, Duration::zero());
}

/// The upper bounds of the offset in each direction, as in `ClockOffsetEstimator::Direction`.
struct OffsetLimits {
  double outgoing_us = 0;
  double incoming_us = 0;
};

/// Narrows the bounds of `first_sample` to those of the `previous` session. Empty if they are
/// disjoint, as after the restart of a monotonic clock.
std::optional<OffsetLimits> intersect_bounds(const DelaySample& first_sample, Duration base_delay,
                                             const ClockOffsetBounds& previous,
                                             double max_drift_ppm, TimePoint now) {
  const double margin_us =
      to_seconds(std::max(now - previous.sample_time, Duration::zero())) * max_drift_ppm +
      to_microseconds(std::max(previous.base_delay - base_delay, Duration::zero()));
  const OffsetLimits limits{std::min(to_microseconds(first_sample.outgoing - base_delay),
                                     margin_us + to_microseconds(previous.max_offset)),
                            std::min(to_microseconds(first_sample.incoming - base_delay),
                                     margin_us - to_microseconds(previous.min_offset))};
  // The sum is the width of the intersection.
  return limits.outgoing_us + limits.incoming_us >= -to_microseconds(offset_tolerance)
             ? std::optional(limits)
             : std::nullopt;
}

Duration select_initial_base_delay(const DelaySample& first_sample,
                                   std::optional<Duration> known_base_delay,
                                   const KnownAsymmetry& known, double max_drift_ppm,
                                   TimePoint now) {
  const Duration mean_delay = to_one_way_delay(first_sample.get_round_trip_time());
  const Duration previous_delay = known_base_delay.value_or(mean_delay);
  // One direction may have lost all that the round trip has lost since the last session.
  const Duration base_delay =
      previous_delay <= mean_delay
          ? previous_delay
          : std::max(2 * mean_delay - previous_delay, std::min(known.min_base_delay, mean_delay));
  // Only a continuous offset shows that one direction has not lost what the other has gained.
  const bool has_lost_offset =
      known.offset_bounds &&
      !intersect_bounds(first_sample, base_delay, *known.offset_bounds, max_drift_ppm, now);
  return has_lost_offset ? std::min(base_delay, known.min_base_delay) : base_delay;
}

/// An asymmetry of earlier sessions says nothing about a round trip that has changed since.
KnownAsymmetry remove_outdated_asymmetry(KnownAsymmetry known, const DelaySample& first_sample,
                                         std::optional<Duration> known_base_delay) {
  const Duration previous_delay = known_base_delay.value_or(0s) + std::chrono::abs(known.asymmetry);
  if (std::chrono::abs(to_one_way_delay(first_sample.get_round_trip_time()) - previous_delay) >
      max_unchanged_delay_difference) {
    known.asymmetry = {};
  }
  return known;
}

}  // namespace

ClockOffsetEstimator::Direction::Direction(Duration first_sample, Duration base_delay,
                                           TimePoint now)
    : last_sample(first_sample),
      recent_samples(recent_sample_period, first_sample, now),
      max_offset_us(to_microseconds(first_sample - base_delay)) {}

void ClockOffsetEstimator::Direction::add_sample(Duration sample, TimePoint now) {
  last_sample = sample;
  recent_samples.add_sample(sample, now);
}

void ClockOffsetEstimator::Direction::follow_drift(const Direction& reverse, Duration base_delay,
                                                   bool is_slower, Duration max_unchanged_offset,
                                                   double max_step_us) {
  const Duration symmetric_offset =
      (recent_samples.get_minimum() - reverse.recent_samples.get_minimum()) / 2;
  const bool is_reverse_slower =
      !is_slower && symmetric_offset < get_max_offset() - offset_tolerance;
  Duration target =
      is_reverse_slower ? recent_samples.get_minimum() - base_delay : symmetric_offset;
  // Drift changes both directions. A slow change of one alone may be a change of its queue.
  if (!is_slower) {
    target = std::max(target, max_unchanged_offset - 2 * offset_tolerance);
  }
  max_offset_us += std::clamp(to_microseconds(target) - max_offset_us, -max_step_us, max_step_us);
}

void ClockOffsetEstimator::Direction::apply_base_delay(const Direction& reverse,
                                                       Duration base_delay) {
  const Duration upper_limit = last_sample - base_delay;
  const Duration lower_limit = base_delay - reverse.last_sample;
  if (upper_limit < lower_limit - offset_tolerance) {
    // The round trip is shorter than any confirmed one, so it may only raise the bound.
    max_offset_us = std::max(max_offset_us, to_microseconds(upper_limit + lower_limit) / 2);
  } else if (get_max_offset() > upper_limit || get_max_offset() < lower_limit - offset_tolerance) {
    // A queue has drained, or a monotonic clock has jumped, as in a VM migration.
    max_offset_us = to_microseconds(upper_limit);
  }
}

ClockOffsetEstimator::ClockOffsetEstimator(double max_drift_ppm, const DelaySample& first_sample,
                                           std::optional<Duration> known_base_delay,
                                           const KnownAsymmetry& known_asymmetry, TimePoint now)
    : max_drift_ppm_(max_drift_ppm),
      recent_round_trips_(confirmation_period, first_sample.get_round_trip_time(), now),
      base_delay_(base_delay_period,
                  select_initial_base_delay(first_sample, known_base_delay, known_asymmetry,
                                            max_drift_ppm, now),
                  now),
      common_delay_(common_delay_period, base_delay_.get_minimum(), now),
      min_base_delay_(std::min(base_delay_.get_minimum(), known_asymmetry.min_base_delay)),
      max_base_delay_(base_delay_.get_minimum()),
      outgoing_(first_sample.outgoing, base_delay_.get_minimum(), now),
      incoming_(first_sample.incoming, base_delay_.get_minimum(), now),
      asymmetry_(first_sample, base_delay_.get_minimum(),
                 remove_outdated_asymmetry(known_asymmetry, first_sample, known_base_delay)),
      last_sample_time_(now) {
  asymmetry_uncertainty_ = to_one_way_delay(first_sample.get_round_trip_time()) -
                           std::chrono::abs(asymmetry_.get_asymmetry()) - base_delay_.get_minimum();
  if (const auto limits = known_asymmetry.offset_bounds.and_then([&](const auto& previous) {
        return intersect_bounds(first_sample, base_delay_.get_minimum(), previous, max_drift_ppm,
                                now);
      })) {
    outgoing_.max_offset_us = limits->outgoing_us;
    incoming_.max_offset_us = limits->incoming_us;
    asymmetry_uncertainty_ = std::max((get_max_offset() - get_min_offset()) / 2, Duration::zero());
  }
}

void ClockOffsetEstimator::add_sample(const DelaySample& sample, TimePoint now) {
  const Duration elapsed = std::max(now - std::exchange(last_sample_time_, now), Duration::zero());
  const double max_step_us = to_seconds(elapsed) * max_drift_ppm_;
  unsampled_drift_ = Duration::zero();
  outgoing_.add_sample(sample.outgoing, now);
  incoming_.add_sample(sample.incoming, now);

  const Duration previous_base_delay = base_delay_.get_minimum();
  asymmetry_.add_sample(
      {outgoing_.recent_samples.get_minimum(), incoming_.recent_samples.get_minimum()},
      min_base_delay_, max_step_us);
  recent_round_trips_.add_sample(sample.get_round_trip_time(), now);
  const Duration mean_delay = to_one_way_delay(recent_round_trips_.get_confirmed_minimum());
  const Duration own_asymmetry = asymmetry_.get_asymmetry();
  const Duration asymmetry = select_larger_magnitude(own_asymmetry, link_asymmetry_);
  const Duration proven_delay = std::min(outgoing_.recent_samples.get_minimum() - get_max_offset(),
                                         incoming_.recent_samples.get_minimum() + get_min_offset());
  max_base_delay_ = std::min(std::max(max_base_delay_, proven_delay), mean_delay);
  min_base_delay_ = std::min(min_base_delay_, mean_delay);
  asymmetry_uncertainty_ = std::min(asymmetry_uncertainty_, 2 * (mean_delay - min_base_delay_));
  const Duration outgoing_offset = asymmetry_.get_outgoing_offset();
  const Duration incoming_offset = asymmetry_.get_incoming_offset();
  // A round trip that has fallen more slowly than clocks drift may have done so in one direction.
  const Duration slow_fall = std::max(-outgoing_offset - incoming_offset, Duration::zero());
  base_delay_.add_sample(
      std::clamp(mean_delay - std::chrono::abs(asymmetry) - asymmetry_uncertainty_ - slow_fall / 2,
                 min_base_delay_, std::max(min_base_delay_, max_base_delay_)),
      now);
  const Duration base_delay = base_delay_.get_minimum();
  // Each bound has relied on the previous base delay.
  const Duration correction = std::max(previous_base_delay - base_delay, Duration::zero());

  const Duration min_asymmetry = asymmetry_uncertainty_ + offset_tolerance;
  const auto update_bound = [&](Direction& direction, const Direction& reverse, bool is_slower,
                                Duration max_unchanged_offset) {
    direction.max_offset_us += to_microseconds(correction);
    direction.follow_drift(reverse, base_delay, is_slower, max_unchanged_offset, max_step_us);
    direction.apply_base_delay(reverse, base_delay);
  };
  update_bound(outgoing_, incoming_, std::min(own_asymmetry, asymmetry) > min_asymmetry,
               std::max(outgoing_offset, -incoming_offset));
  update_bound(incoming_, outgoing_, std::max(own_asymmetry, asymmetry) < -min_asymmetry,
               std::max(incoming_offset, -outgoing_offset));

  const Duration common_delay =
      std::min(sample.outgoing - get_max_offset(), sample.incoming + get_min_offset());
  common_delay_.add_sample(std::max(common_delay, base_delay), now);
}

void ClockOffsetEstimator::add_incoming_sample(Duration incoming, Duration elapsed) {
  const Duration drift = std::min(base_delay_.get_minimum() - incoming - outgoing_.get_max_offset(),
                                  elapsed / max_drift_divisor);
  if (drift > offset_tolerance) {
    unsampled_drift_ = std::max(unsampled_drift_, drift);
  }
}

}  // namespace zephyr
