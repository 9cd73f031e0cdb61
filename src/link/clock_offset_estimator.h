#pragma once

#include <optional>

#include "base/windowed_minimum.h"
#include "link/asymmetry_estimator.h"

namespace zephyr {

/// Bounds the clock offset: the neighbor's clock minus the local clock.
///
/// It assumes that neither direction is faster than the base delay. That is half the link's
/// shortest round trip, and rises only by a delay that the bounds have shown in both directions.
/// The bounds are equal while it is known which direction has the rest of the round trip.
/// journal/clock-offset.md has the reasons.
class ClockOffsetEstimator {
 public:
  /// `known_base_delay` comes from earlier sessions on the link. Without it, a queue that delays
  /// every sample in one direction shifts both bounds by half its length.
  ClockOffsetEstimator(double max_drift_ppm, const DelaySample& first_sample,
                       std::optional<Duration> known_base_delay,
                       const KnownAsymmetry& known_asymmetry, TimePoint now);

  void add_sample(const DelaySample& sample, TimePoint now);
  /// For a report that measures no round trip, like those that queue while the local node is
  /// paused. `incoming` is as in `DelaySample`, and `elapsed` is the time since the last sample
  /// arrived. Raises the upper bound until the next sample if the neighbor's clock must have
  /// gained.
  void add_incoming_sample(Duration incoming, Duration elapsed);

  /// Translates a time of the neighbor to the earliest local time that it can denote.
  [[nodiscard]] Duration get_max_offset() const {
    return outgoing_.get_max_offset() + unsampled_drift_;
  }
  [[nodiscard]] Duration get_min_offset() const { return -incoming_.get_max_offset(); }

  /// The `known_base_delay` for a new session: the delay that both directions have had for the last
  /// 15 to 30 s.
  [[nodiscard]] Duration get_known_base_delay() const { return common_delay_.get_minimum(); }
  /// The `known_asymmetry` for a new session; see `AsymmetryEstimator`.
  [[nodiscard]] KnownAsymmetry get_known_asymmetry() const {
    return {asymmetry_.get_asymmetry(), asymmetry_.get_clock_offset(),
            ClockOffsetBounds{get_min_offset(), get_max_offset(), base_delay_.get_minimum(),
                              last_sample_time_},
            min_base_delay_};
  }
  /// The asymmetry that other channels of the link measure also keeps the base delay from rising.
  void set_link_asymmetry(Duration asymmetry) { link_asymmetry_ = asymmetry; }

 private:
  /// One component of the samples, and the upper bound of the offset that it includes.
  struct Direction {
    Direction(Duration first_sample, Duration base_delay, TimePoint now);

    void add_sample(Duration sample, TimePoint now);
    /// With `is_slower`, this direction has been measured to have the longer delay.
    /// `max_unchanged_offset` is the greater of the offsets that result if either direction's delay
    /// had no slow change.
    void follow_drift(const Direction& reverse, Duration base_delay, bool is_slower,
                      Duration max_unchanged_offset, double max_step_us);
    void apply_base_delay(const Direction& reverse, Duration base_delay);
    [[nodiscard]] Duration get_max_offset() const {
      return Duration(static_cast<int64_t>(max_offset_us));
    }

    Duration last_sample;
    WindowedMinimum recent_samples;
    double max_offset_us;
  };

  double max_drift_ppm_;
  WindowedMinimum recent_round_trips_;
  WindowedMinimum base_delay_;
  WindowedMinimum common_delay_;
  /// The lowest base delay of any session. A direction that alone becomes faster can return to it.
  Duration min_base_delay_;
  /// The greatest delay that the bounds have shown in both directions, and that the round trip
  /// still permits. The rest of the round trip may belong to either direction, however long it
  /// lasts.
  Duration max_base_delay_;
  Direction outgoing_;
  Direction incoming_;
  AsymmetryEstimator asymmetry_;
  /// The error that `asymmetry_` may have had at the start, and that the round trip still permits.
  Duration asymmetry_uncertainty_{};
  Duration link_asymmetry_{};
  /// The least that the neighbor's clock has gained since the last sample.
  Duration unsampled_drift_{};
  TimePoint last_sample_time_;
};

}  // namespace zephyr
