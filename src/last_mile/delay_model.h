#pragma once

#include <algorithm>

#include "base/ewma.h"
#include "base/time.h"
#include "base/windowed_minimum.h"

namespace zephyr::last_mile {

/// Measures the delays of a path, and predicts the queue at its bottleneck.
class DelayModel {
 public:
  explicit DelayModel(Duration initial_round_trip)
      : round_trip_(initial_round_trip), prediction_error_(to_seconds(initial_round_trip) / 8) {}

  /// `transit_time` is the arrival on the receiver's clock minus the send time. Returns the part of
  /// it that the packet spent in queues. `predicted_delay` is from `add_packet`. The sample stands
  /// for `packet_count` packets.
  Duration record_delivery(Duration transit_time, Duration predicted_delay, TimePoint now,
                           size_t packet_count = 1);
  void record_round_trip(Duration sample, TimePoint now);

  /// Appends a packet to the predicted queue, and returns its predicted delay.
  Duration add_packet(TimePoint send_time, Duration transmission_time);
  /// Restarts the prediction from a delivered packet. The caller adds the later ones again.
  void set_drain_time(TimePoint time) { drain_time_ = time; }

  /// For a packet that is sent at `now`.
  [[nodiscard]] Duration get_queue_delay(TimePoint now) const {
    return std::max(drain_time_, now + get_standing_delay()) - now;
  }
  /// The queue that has not drained lately, which other flows usually cause.
  [[nodiscard]] Duration get_standing_delay() const {
    return standing_delay_.find_minimum().value_or(Duration::zero());
  }
  [[nodiscard]] Duration get_latest_delay() const { return latest_delay_; }
  /// How much later than predicted a packet may arrive.
  [[nodiscard]] Duration get_jitter_bound() const;
  /// The same for a packet that is sent at `now`. The prediction of a queue includes some jitter.
  [[nodiscard]] Duration get_residual_jitter(TimePoint now) const {
    return std::max(get_jitter_bound() - get_queue_delay(now) + get_standing_delay(),
                    get_jitter_bound() / 2);
  }
  [[nodiscard]] Duration get_min_round_trip() const {
    return min_round_trip_.find_minimum().value_or(round_trip_);
  }
  [[nodiscard]] Duration get_smoothed_round_trip() const { return round_trip_; }

 private:
  WindowedMinimum min_transit_time_{20s};
  WindowedMinimum min_round_trip_{20s};
  WindowedMinimum standing_delay_{500ms};
  Duration round_trip_;
  Duration latest_delay_{};
  /// When the packets sent so far have left the bottleneck.
  TimePoint drain_time_ = TimePoint::min();
  /// The mean absolute error of the prediction, in seconds.
  Ewma prediction_error_;
};

}  // namespace zephyr::last_mile
