#pragma once

#include "base/token_bucket.h"
#include "last_mile/capacity_estimator.h"
#include "last_mile/loss_model.h"
#include "last_mile/packet_format.h"

namespace zephyr::last_mile {

/// Limits the bytes in flight to what the bottleneck carries in the minimum round trip plus a fixed
/// queue, so the rate falls as any queue grows. Bursts are paced above the bottleneck's rate.
class CongestionController {
 public:
  /// The IP, UDP and QUIC bytes of a packet, which sizes here include.
  static constexpr size_t packet_overhead_bytes = 58;

  explicit CongestionController(Duration initial_round_trip);

  /// Forgets what was measured, except that the path was slow.
  void reset_path();

  /// `size` is that of one packet, or of several that leave together. Returns the predicted queue
  /// delay of the last one.
  Duration record_send(size_t size, TimePoint now, bool is_probe = false);
  /// Call it once for each byte that was sent.
  void remove_from_flight(size_t size) { in_flight_bytes_ -= size; }

  [[nodiscard]] bool has_window(Lane lane) const {
    return in_flight_bytes_ < get_window_bytes(lane);
  }
  [[nodiscard]] bool has_pacing_budget(TimePoint now) const { return now >= pacing_time_; }
  /// How many bytes the window and the pacer permit at `now`. The last packet may exceed that.
  [[nodiscard]] size_t compute_send_budget(Lane lane, TimePoint now) const;
  /// The earliest time of the next packet. After a full burst, most of another one must fit.
  [[nodiscard]] TimePoint get_pacing_time() const { return pacing_time_; }

  /// When `byte_count` bytes whose transmission starts at `now` arrive at the earliest.
  [[nodiscard]] TimePoint estimate_earliest_arrival(size_t byte_count, TimePoint now) const;
  /// The lesser of the bottleneck's rate and what the window permits.
  [[nodiscard]] double get_available_bytes_per_second() const;

  DelayModel delays;
  CapacityEstimator capacity;
  LossModel losses;

 private:
  [[nodiscard]] size_t get_window_bytes(Lane lane) const;
  [[nodiscard]] Duration get_burst_time() const;
  [[nodiscard]] bool is_contested() const;
  [[nodiscard]] double select_pacing_gain(TimePoint now) const;

  TokenBucket pacer_;
  TokenBucket share_;
  TimePoint pacing_time_;
  /// Since when the pacer has limited the sender.
  TimePoint saturation_start_;
  size_t in_flight_bytes_ = 0;
};

}  // namespace zephyr::last_mile
