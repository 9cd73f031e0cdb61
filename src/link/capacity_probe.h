#pragma once

#include <optional>

#include "link/pacer.h"

namespace zephyr {

/// Supplies the load that can disprove a capacity estimate, which shedding and pacing otherwise
/// keep the traffic below. Padding rises until a queue appears on the link, and starts again from
/// zero after a pause. All channels of a link see that queue, so their padding ends together.
class CapacityProbe {
 public:
  struct Conditions {
    /// The estimate withholds traffic, and neither host is overloaded.
    bool is_needed = false;
    /// See `CapacityEstimator::has_standing_queue`.
    bool has_standing_queue = false;
    /// See `CapacityEstimator::get_queue_free_send_time`.
    TimePoint queue_free_send_time;
    /// The rate from which the padding grows.
    double base_bps = 0;
    /// The channel's pacing rate.
    double capacity_bps = 0;
  };

  explicit CapacityProbe(TimePoint now) : pacer_(now) {}

  void update_conditions(const Conditions& conditions, TimePoint now);

  [[nodiscard]] bool can_send() const { return start_time_ && pacer_.can_send(); }
  void record_padding(size_t wire_bytes) { pacer_.consume_tokens(wire_bytes); }
  [[nodiscard]] TimePoint get_next_send_time() const;

  /// The rate of the newest padding that has arrived without a queue; 0 between probes.
  [[nodiscard]] double get_delivered_bps() const { return delivered_bps_; }

 private:
  [[nodiscard]] double compute_padding_bps(TimePoint send_time, double capacity_bps) const;

  Pacer pacer_;
  std::optional<TimePoint> start_time_;
  TimePoint next_start_time_ = TimePoint::min();
  double base_bps_ = 0;
  double delivered_bps_ = 0;
};

}  // namespace zephyr
