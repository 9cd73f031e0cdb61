#pragma once

#include "link/windowed_minimum.h"

namespace zephyr {

/// Arrival time minus send time of one datagram in each direction. Each time is on its own node's
/// clock, so `outgoing` includes the clock offset and `incoming` includes its negation.
struct DelaySample {
  Duration outgoing{};
  Duration incoming{};
};

/// Estimates the neighbor's clock offset, the round trip and the outgoing one-way delay.
///
/// The offset assumes that both directions have the same delay at the shortest round trip so far.
/// Otherwise it moves at most `max_drift_ppm`, so a delay step in one direction is measured as
/// delay.
class DelayEstimator {
 public:
  DelayEstimator(double max_drift_ppm, const DelaySample& first_sample, TimePoint now);

  void add_sample(const DelaySample& sample, TimePoint now);

  /// The neighbor's clock minus the local clock.
  [[nodiscard]] Duration get_clock_offset() const { return to_duration(offset_us_); }
  [[nodiscard]] Duration get_round_trip_time() const { return to_duration(round_trip_.mean_us); }
  [[nodiscard]] Duration get_round_trip_deviation() const {
    return to_duration(round_trip_.deviation_us);
  }
  [[nodiscard]] Duration get_delay() const { return to_duration(delay_.mean_us); }
  [[nodiscard]] Duration get_jitter() const { return to_duration(delay_.deviation_us); }
  [[nodiscard]] Duration get_minimum_delay() const {
    return std::max(min_outgoing_.get_minimum() - get_clock_offset(), Duration::zero());
  }
  [[nodiscard]] Duration get_base_delay() const {
    return std::max((min_outgoing_.get_minimum() + min_incoming_.get_minimum()) / 2,
                    Duration::zero());
  }
  /// How far the round trip exceeds its minimum of the last 15 to 30 s: a queue or a delay step.
  [[nodiscard]] Duration get_excess_delay() const {
    return get_round_trip_time() - min_round_trip_.get_minimum();
  }

 private:
  struct MovingAverage {
    double mean_us = 0;
    double deviation_us = 0;

    void add_sample(Duration sample, double weight);
  };

  static Duration to_duration(double microseconds) {
    return Duration(static_cast<int64_t>(microseconds));
  }

  double max_drift_ppm_;
  WindowedMinimum min_outgoing_;
  WindowedMinimum min_incoming_;
  WindowedMinimum min_round_trip_;
  double offset_us_ = 0;
  MovingAverage round_trip_;
  MovingAverage delay_;
  uint64_t sample_count_ = 0;
  Duration lowest_base_delay_;
  TimePoint start_time_;
  TimePoint last_sample_time_;
  /// Start of an unbroken series of samples that imply a negative one-way delay.
  TimePoint inconsistent_since_ = never;
};

}  // namespace zephyr
