#pragma once

#include <cmath>
#include <optional>

#include "link/pacer.h"
#include "link/packet_train.h"

namespace zephyr {

/// Supplies the load that can disprove a capacity estimate, which shedding and pacing otherwise
/// keep the traffic below. Padding rises until a queue appears on the link. All channels of a link
/// see that queue, so their padding ends together. On a long link it has overflowed by then, so
/// padding starts only with evidence against the estimate: a `PacketTrain`, or a long time without
/// a queue.
class CapacityProbe {
 public:
  struct Conditions {
    /// The link is degraded, and neither host is overloaded.
    bool is_needed = false;
    /// The link sheds streams, or storage packets wait.
    bool is_withholding_traffic = false;
    /// Media waits for the pacing rate.
    bool has_backlog = false;
    /// See `DeliveryMeter::has_standing_queue`.
    bool has_standing_queue = false;
    /// The site's estimate of the link's capacity.
    double link_bps = 0;
    /// The channel's pacing rate.
    double capacity_bps = 0;
    Duration round_trip_time{};
  };

  /// See `PacketTrain` for `train_phase`.
  CapacityProbe(double train_phase, TimePoint now);

  void update_conditions(const Conditions& conditions, TimePoint now);
  /// See `PacketTrain::add_sample`.
  void add_sample(const DeliverySample& sample, uint64_t end_sequence, Duration queue_delay);

  [[nodiscard]] PacketTrain& get_train() { return train_; }

  [[nodiscard]] bool can_send() const { return start_time_ && pacer_.can_send(); }
  void record_padding(size_t wire_bytes) { pacer_.consume_tokens(wire_bytes); }
  [[nodiscard]] TimePoint get_next_send_time() const;

 private:
  [[nodiscard]] double compute_padding_bps(const Conditions& conditions, TimePoint now) const;

  PacketTrain train_;
  Pacer pacer_;
  std::optional<TimePoint> start_time_;
  /// Of the last standing queue.
  TimePoint queue_time_;
  /// When the link last had its configured capacity.
  TimePoint degradation_time_;
  /// A train has been fast since the last standing queue.
  bool has_fast_train_ = false;
  /// The lowest `link_bps` since the link became degraded. Unlike that estimate, it does not grow
  /// without evidence.
  double min_link_bps_ = HUGE_VAL;
  /// Without it, the session may have started after the estimate had grown.
  bool has_measured_queue_ = false;
  /// The padding after a fast train has met a queue, as behind a shaper that lets bursts pass.
  bool are_trains_unreliable_ = false;
  double base_bps_ = 0;
  /// What the current padding has beyond its gradual rise.
  double step_bps_ = 0;
};

}  // namespace zephyr
