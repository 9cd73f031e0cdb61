#pragma once

#include <cmath>

#include "base/time.h"

namespace zephyr {

/// An exponentially weighted moving average.
class Ewma {
 public:
  Ewma() = default;
  explicit Ewma(double initial_mean) : mean_(initial_mean) {}

  /// The weight of a sample that covers `elapsed`, in an average over `time_constant`.
  static double compute_weight(Duration elapsed, Duration time_constant) {
    return 1 - std::exp(-to_seconds(elapsed) / to_seconds(time_constant));
  }

  /// `weight` is from 0 to 1.
  void add_sample(double sample, double weight) { mean_ += weight * (sample - mean_); }

  [[nodiscard]] double get_mean() const { return mean_; }

 private:
  double mean_ = 0;
};

}  // namespace zephyr
