#include "link/asymmetry_estimator.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

/// Smaller changes are jitter.
constexpr double min_delay_change_us = 2000;
/// Covers the drift between two sessions.
constexpr Duration clock_continuity_tolerance = 50ms;

}  // namespace

Duration AsymmetryEstimator::Direction::follow_drift(Duration sample, double max_drift_us) {
  const double change_us = static_cast<double>((sample - delay).count()) - offset_us;
  if (std::abs(change_us) > max_drift_us + min_delay_change_us) {
    return Duration(std::llround(change_us));
  }
  offset_us += std::clamp(change_us, -max_drift_us, max_drift_us);
  return Duration::zero();
}

void AsymmetryEstimator::Direction::set_delay(Duration sample, Duration new_delay) {
  delay = new_delay;
  offset_us = static_cast<double>((sample - delay).count());
}

AsymmetryEstimator::AsymmetryEstimator(const DelaySample& first_sample, Duration base_delay,
                                       const KnownAsymmetry& known_asymmetry) {
  const Duration mean_delay = first_sample.get_round_trip_time() / 2;
  const Duration max_asymmetry = std::max(mean_delay - base_delay, Duration::zero());
  Duration asymmetry = known_asymmetry.asymmetry;
  if (known_asymmetry.clock_offset) {
    const Duration measured = first_sample.outgoing - *known_asymmetry.clock_offset - mean_delay;
    // A negative delay means that a monotonic clock has restarted.
    asymmetry = std::chrono::abs(measured) <= mean_delay + clock_continuity_tolerance ? measured
                                                                                      : asymmetry;
  }
  asymmetry = std::clamp(asymmetry, -max_asymmetry, max_asymmetry);
  outgoing_.set_delay(first_sample.outgoing, mean_delay + asymmetry);
  incoming_.set_delay(first_sample.incoming, mean_delay - asymmetry);
}

void AsymmetryEstimator::add_sample(const DelaySample& minimum, Duration base_delay,
                                    double max_drift_us) {
  const Duration round_trip_time = minimum.get_round_trip_time();
  // After a jump of a monotonic clock, one minimum falls at once and the other rises later.
  if (round_trip_time < base_delay) {
    return;
  }
  const Duration outgoing_change = outgoing_.follow_drift(minimum.outgoing, max_drift_us);
  const Duration incoming_change = incoming_.follow_drift(minimum.incoming, max_drift_us);
  if (outgoing_change == 0us && incoming_change == 0us) {
    return;
  }
  // The steady direction is the reference, so the errors of the other one do not accumulate.
  Duration outgoing_delay = outgoing_.delay;
  if (incoming_change == 0us) {
    outgoing_delay = round_trip_time - incoming_.delay;
  } else if (outgoing_change != 0us) {
    const Duration new_outgoing = outgoing_.delay + outgoing_change;
    const Duration new_incoming = incoming_.delay + incoming_change;
    // A negative delay means that a monotonic clock has jumped.
    const bool is_clock_jump = std::min(new_outgoing, new_incoming) < 0us;
    const Duration difference =
        is_clock_jump ? outgoing_.delay - incoming_.delay : new_outgoing - new_incoming;
    outgoing_delay = (round_trip_time + difference) / 2;
  }
  const Duration min_delay = std::min(base_delay, round_trip_time / 2);
  outgoing_delay = std::min(std::max(outgoing_delay, min_delay), round_trip_time - min_delay);
  outgoing_.set_delay(minimum.outgoing, outgoing_delay);
  incoming_.set_delay(minimum.incoming, round_trip_time - outgoing_delay);
}

}  // namespace zephyr
