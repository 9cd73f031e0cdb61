#pragma once

#include "link/delay_sample.h"

namespace zephyr {

/// Finds how much of a longer round trip only one direction has gained. A change of a direction's
/// samples that is faster than clock drift is a change of its delay.
class AsymmetryEstimator {
 public:
  /// Both directions start with half of the round trip.
  explicit AsymmetryEstimator(const DelaySample& first_sample);

  /// `minimum` holds each direction's lowest recent sample. The clock offset has changed by at most
  /// `max_drift_us` since the last call, and neither direction is faster than `base_delay`.
  void add_sample(const DelaySample& minimum, Duration base_delay, double max_drift_us);

  /// Half of the difference between the two delays; not negative.
  [[nodiscard]] Duration get_asymmetry() const {
    return std::chrono::abs(outgoing_.delay - incoming_.delay) / 2;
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
