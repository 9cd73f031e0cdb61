#pragma once

#include <optional>
#include <span>

#include "forwarding/backbone_config.h"
#include "link/channel_measurements.h"

namespace zephyr {

/// Decides when local repair avoids a channel that is up: after a sudden rise in loss, and while
/// the network of the neighbor's host has a queue.
class ChannelBypass {
 public:
  void update_loss(const ChannelMeasurements& measurements, const ForwardingConfig& config,
                   TimePoint now);

  /// False if `update_queue` would change nothing, whatever the siblings' samples.
  [[nodiscard]] bool needs_sibling_samples(const QueueSample& sample) const;
  /// `sibling_samples` are those of the other channels to the neighbor's site that are up. A queue
  /// that they all have is on the link or on the local host.
  void update_queue(const QueueSample& sample, std::span<const QueueSample> sibling_samples);

  [[nodiscard]] bool is_active() const { return is_active_for_loss() || has_neighbor_queue_; }
  [[nodiscard]] bool is_active_for_loss() const { return loss_bypass_end_.has_value(); }
  [[nodiscard]] bool has_neighbor_queue() const { return has_neighbor_queue_; }

 private:
  bool is_lossy_ = false;
  bool has_neighbor_queue_ = false;
  std::optional<TimePoint> loss_bypass_end_;
};

}  // namespace zephyr
