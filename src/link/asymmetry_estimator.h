#pragma once

#include <optional>

#include "link/delay_sample.h"

namespace zephyr {

/// The state of a `ClockOffsetEstimator` at its last sample.
struct ClockOffsetBounds {
  Duration min_offset{};
  Duration max_offset{};
  /// The base delay that both bounds assume.
  Duration base_delay{};
  TimePoint sample_time;
};

/// The results of earlier sessions on the link.
struct KnownAsymmetry {
  Duration asymmetry{};
  /// Of the previous session with the same neighbor. Unless a host has rebooted, it also reveals an
  /// asymmetry that began between the sessions.
  std::optional<Duration> clock_offset;
  /// Of the same session.
  std::optional<ClockOffsetBounds> offset_bounds;
  /// The lowest base delay of any of them.
  Duration min_base_delay = Duration::max();
};

/// Of two asymmetries, the one that keeps the base delay lower, so that no frame looks younger.
inline Duration select_larger_magnitude(Duration first, Duration second) {
  return std::chrono::abs(first) < std::chrono::abs(second) ? second : first;
}

/// Finds how much of a longer round trip only one direction has gained. A change of a direction's
/// samples that is faster than clock drift is a change of its delay.
class AsymmetryEstimator {
 public:
  /// Starts with `known_asymmetry`, reduced so that neither direction is faster than `base_delay`.
  AsymmetryEstimator(const DelaySample& first_sample, Duration base_delay,
                     const KnownAsymmetry& known_asymmetry);

  /// `minimum` holds each direction's lowest recent sample. The clock offset has changed by at most
  /// `max_drift_us` since the last call, and neither direction is faster than `base_delay`.
  void add_sample(const DelaySample& minimum, Duration base_delay, double max_drift_us);

  /// Half of the outgoing delay minus half of the incoming delay.
  [[nodiscard]] Duration get_asymmetry() const { return (outgoing_.delay - incoming_.delay) / 2; }

  /// The neighbor's clock minus the local clock.
  [[nodiscard]] Duration get_clock_offset() const {
    return Duration(static_cast<int64_t>((outgoing_.offset_us - incoming_.offset_us) / 2));
  }

  /// The part of each direction's samples that is no known delay.
  [[nodiscard]] Duration get_outgoing_offset() const {
    return Duration(static_cast<int64_t>(outgoing_.offset_us));
  }
  [[nodiscard]] Duration get_incoming_offset() const {
    return Duration(static_cast<int64_t>(incoming_.offset_us));
  }

 private:
  struct Direction {
    /// Returns the change of the delay, which is 0 if drift and jitter explain `sample`.
    Duration follow_drift(Duration sample, double max_drift_us);
    void set_delay(Duration sample, Duration new_delay);

    Duration delay{};
    /// The part of a sample that is no delay.
    double offset_us = 0;
  };

  Direction outgoing_;
  Direction incoming_;
};

}  // namespace zephyr
