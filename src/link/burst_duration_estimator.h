#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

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
  void record_burst(Duration duration) {
    if (duration < max_duration) {
      duration_sum_s_ += to_seconds(duration);
      square_sum_s2_ += std::pow(to_seconds(duration), 2);
    }
  }

  void record_datagram() { ++datagram_count_; }

  /// Call it once per second.
  void record_second() {
    observed_s_ = aging_factor * observed_s_ +
                  std::min(std::exchange(datagram_count_, 0) / min_observed_rate, 1.0);
    observed_s_ = std::max(observed_s_, 1.0);
    duration_sum_s_ *= aging_factor;
    square_sum_s2_ *= aging_factor;
  }

  /// Forgets the time without bursts that preceded a sudden rise to `loss_ratio`.
  void record_loss_rise(double loss_ratio) {
    observed_s_ = std::clamp(duration_sum_s_ / loss_ratio, 1.0, observed_s_);
  }

  [[nodiscard]] LongBursts get_estimate() const {
    const double duration_sum_s = duration_sum_s_ + assumed_duration_s;
    const double square_sum_s2 = square_sum_s2_ + 2 * std::pow(assumed_duration_s, 2);
    return {from_seconds(square_sum_s2 / (2 * duration_sum_s)),
            std::min(duration_sum_s / observed_s_, 1.0)};
  }

 private:
  /// A memory of about a minute. An estimate that is 10% too low doubles the residual loss.
  static constexpr double aging_factor = 0.985;
  /// Fewer datagrams per second miss a part of the bursts.
  static constexpr double min_observed_rate = 100;
  /// A longer burst is a failure of the link.
  static constexpr Duration max_duration = 200ms;
  /// One more burst with this mean is assumed, since a short history lacks the longest ones.
  static constexpr double assumed_duration_s = 0.04;

  double observed_s_ = 1;
  double duration_sum_s_ = 0;
  double square_sum_s2_ = 0;
  int datagram_count_ = 0;
};

}  // namespace zephyr
