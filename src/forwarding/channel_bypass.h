#pragma once

#include <optional>
#include <span>

#include "forwarding/backbone_config.h"
#include "link/channel_measurements.h"

// Decides when local repair avoids a channel that is up.
namespace zephyr {

/// Active for a while after a sudden rise in a lane's loss.
class LossBypass {
 public:
  void update_loss(double loss_ratio, const ForwardingConfig& config, TimePoint now);

  [[nodiscard]] bool is_active() const { return end_time_.has_value(); }

 private:
  bool is_lossy_ = false;
  std::optional<TimePoint> end_time_;
};

/// Active while the network of a neighbor's host has a queue.
class QueueBypass {
 public:
  /// False if `sample` can start no bypass, whatever the siblings' samples.
  static bool is_long_queue(const QueueSample& sample);

  /// `sibling_samples` are those of the other nodes of the neighbor's site that are up. A queue
  /// that they all have is on the link or on the local host.
  void update_queue(const QueueSample& sample, std::span<const QueueSample> sibling_samples);

  [[nodiscard]] bool is_active() const { return has_neighbor_queue_; }

 private:
  bool has_neighbor_queue_ = false;
};

}  // namespace zephyr
