#pragma once

#include <array>

#include "base/ewma.h"
#include "base/loop_load.h"
#include "link/clock_offset_estimator.h"

namespace zephyr {

/// Estimates the round trip and the outgoing one-way delay. While the clock offset is uncertain,
/// the delay is the longest possible one, by which the neighbor also ages the packets.
class DelayEstimator {
 public:
  /// See `ClockOffsetEstimator` for the parameters.
  DelayEstimator(double max_drift_ppm, const DelaySample& first_sample,
                 std::optional<Duration> known_base_delay, const KnownAsymmetry& known_asymmetry,
                 TimePoint now);

  void add_sample(const DelaySample& sample, TimePoint now);
  void add_incoming_sample(Duration incoming, Duration elapsed);
  void set_link_asymmetry(Duration asymmetry) { clock_offset_.set_link_asymmetry(asymmetry); }

  [[nodiscard]] const ClockOffsetEstimator& get_clock_offset() const { return clock_offset_; }
  [[nodiscard]] Duration get_round_trip_time() const { return to_duration(round_trip_.value_us); }
  [[nodiscard]] Duration get_round_trip_deviation() const {
    return to_duration(round_trip_.deviation_us);
  }
  [[nodiscard]] Duration get_delay() const { return to_duration(delay_.value_us); }
  /// The same two values, but within a bounded distance of the last two samples. Behind a growing
  /// queue samples are rare, so the smoothed values alone would lag by a second.
  [[nodiscard]] Duration get_recent_round_trip_time() const;
  [[nodiscard]] Duration get_recent_delay() const;
  [[nodiscard]] Duration get_jitter() const { return to_duration(delay_.deviation_us); }
  [[nodiscard]] Duration get_minimum_delay() const {
    return std::max(recent_delays_.get_minimum(), Duration::zero());
  }
  [[nodiscard]] Duration get_base_delay() const {
    return std::max(recent_round_trips_.get_minimum() / 2, Duration::zero());
  }
  /// How far the round trip exceeds its minimum of the last 15 to 30 s: a queue or a delay step.
  [[nodiscard]] Duration get_excess_delay() const {
    return get_round_trip_time() - min_round_trip_.get_minimum();
  }
  /// The same for one sample; unlike that minimum, its reference can precede the session.
  [[nodiscard]] Duration get_queue_delay(const DelaySample& sample) const {
    return sample.get_round_trip_time() - 2 * clock_offset_.get_known_base_delay();
  }
  /// The longest recent queue, of a round trip or of the incoming direction. After a stall, the
  /// datagrams arrive in a burst whose last sample shows none.
  [[nodiscard]] DelayPeak get_queue_peak() const { return queue_peak_; }

 private:
  struct MovingAverage {
    Ewma value_us;
    Ewma deviation_us;
    std::array<Duration, 2> last_samples{};

    void add_sample(Duration sample, double weight);
  };

  static Duration to_duration(const Ewma& microseconds) {
    return Duration(static_cast<int64_t>(microseconds.get_mean()));
  }

  ClockOffsetEstimator clock_offset_;
  WindowedMinimum recent_delays_;
  WindowedMinimum recent_round_trips_;
  WindowedMinimum min_round_trip_;
  MovingAverage round_trip_;
  MovingAverage delay_;
  uint64_t sample_count_ = 0;
  DelayPeak queue_peak_;
  /// Of the incoming samples since the last round trip.
  Duration max_incoming_queue_delay_{};
};

}  // namespace zephyr
