#pragma once

#include <optional>

#include "base/time.h"

namespace zephyr {

/// Bounds the offset of an edge's clock from the local one. A message cannot arrive before it was
/// sent, so a ping gives an upper bound and a pong a lower one, whatever their queueing delay. Each
/// bound relaxes at the maximum drift rate until a tighter sample replaces it.
class EdgeClock {
 public:
  struct Sample {
    TimePoint ping_send_time;
    TimePoint edge_time;
    TimePoint pong_receive_time;
  };

  void add_sample(const Sample& sample);

  [[nodiscard]] bool has_sample() const { return sample_time_.has_value(); }

  /// The best estimate of `edge_time` on the local clock; wrong by at most half the round trip.
  [[nodiscard]] TimePoint estimate_local_time(TimePoint edge_time) const {
    return edge_time - (min_offset_ + max_offset_) / 2;
  }

  /// The earliest local time that `edge_time` can denote; for deadlines.
  [[nodiscard]] TimePoint get_earliest_local_time(TimePoint edge_time) const {
    return edge_time - max_offset_;
  }

  /// When a message sent at `local_time` reaches the edge if it does not queue, on the edge's
  /// clock.
  [[nodiscard]] TimePoint estimate_arrival_time(TimePoint local_time) const {
    return local_time + max_offset_;
  }

  /// The round trip without queueing.
  [[nodiscard]] Duration get_round_trip_time() const { return max_offset_ - min_offset_; }

 private:
  std::optional<TimePoint> sample_time_;
  /// Edge time minus local time.
  Duration min_offset_{};
  Duration max_offset_{};
};

}  // namespace zephyr
