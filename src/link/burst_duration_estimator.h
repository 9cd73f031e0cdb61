#pragma once

#include <cmath>

#include "base/time.h"

namespace zephyr {

/// The long loss bursts of a link; both values are 0 if it has none.
struct LongBursts {
  /// The mean of the exponential distribution in which the longest bursts have the same weight.
  Duration duration{};
  /// The share of the time that is spent in bursts.
  double loss_ratio = 0;
};

/// Measures bursts for a code across paths, whose parity depends on the rare, longest ones. Its
/// memory is longer than that of `LossEstimator`, and it counts bursts that are outages to that.
class BurstDurationEstimator {
 public:
  /// `has_long_bursts` is the verdict of `LossEstimator` after this burst.
  void record_burst(Duration duration, bool has_long_bursts) {
    if (duration < max_duration) {
      duration_sum_s_ += to_seconds(duration);
      square_sum_s2_ += std::pow(to_seconds(duration), 2);
    }
    verdict_weight_ = has_long_bursts ? 1 : verdict_weight_;
  }

  /// Multiplies the weight of all observations by `aging_factor`.
  void record_time(Duration elapsed, double aging_factor) {
    observed_s_ = aging_factor * observed_s_ + to_seconds(elapsed);
    duration_sum_s_ *= aging_factor;
    square_sum_s2_ *= aging_factor;
    verdict_weight_ *= aging_factor;
  }

  [[nodiscard]] LongBursts get_estimate() const {
    // A code spreads the traffic, which can make it too thin to renew the verdict for a while.
    if (verdict_weight_ < 0.5) {
      return {};
    }
    const double duration_sum_s = duration_sum_s_ + assumed_duration_s;
    const double square_sum_s2 = square_sum_s2_ + 2 * std::pow(assumed_duration_s, 2);
    return {from_seconds(square_sum_s2 / (2 * duration_sum_s)),
            std::min(duration_sum_s / observed_s_, 1.0)};
  }

 private:
  /// A longer burst is a failure of the link.
  static constexpr Duration max_duration = 200ms;
  /// One more burst with this mean is assumed, since a short history lacks the longest ones.
  static constexpr double assumed_duration_s = 0.04;

  double observed_s_ = 1;
  double duration_sum_s_ = 0;
  double square_sum_s2_ = 0;
  double verdict_weight_ = 0;
};

}  // namespace zephyr
