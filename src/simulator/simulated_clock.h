#pragma once

#include <cmath>

#include "base/time.h"

namespace zephyr {

/// A node's monotonic clock as a function of simulation time, which counts from 0.
class SimulatedClock {
 public:
  SimulatedClock() = default;
  SimulatedClock(TimePoint reading, double drift_ppm, Duration time)
      : anchor_reading_(reading), anchor_time_(time), rate_(1 + drift_ppm / 1e6) {}

  /// Changes the rate from `time` on, without a step in the reading.
  void set_drift(double drift_ppm, Duration time) { *this = {get_reading(time), drift_ppm, time}; }

  [[nodiscard]] TimePoint get_reading(Duration time) const {
    return anchor_reading_ + Duration{std::llround(rate_ * (time - anchor_time_).count())};
  }

  /// The inverse of `get_reading`, to within a microsecond. `reading` must be finite.
  [[nodiscard]] Duration to_simulation_time(TimePoint reading) const {
    return anchor_time_ + Duration{std::llround((reading - anchor_reading_).count() / rate_)};
  }

 private:
  TimePoint anchor_reading_;
  Duration anchor_time_{};
  double rate_ = 1;
};

}  // namespace zephyr
