#pragma once

#include <array>
#include <optional>

#include "base/ewma.h"
#include "base/loop_load.h"
#include "routing/shed_controller.h"
#include "site/node_health.h"

namespace zephyr {

/// The samples of a node's threads.
struct NodeLoad {
  /// The worst of the control thread and the backbone threads.
  LoopLoad core;
  /// The worst of the edge workers.
  LoopLoad workers;
};

/// Takes the actions of base/overload_thresholds.h that concern the whole node: it computes the lag
/// by which the node leaves ownership, refuses clients, and finds the advertised shed level.
class OverloadController {
 public:
  /// `config` and `histogram`, which is the network's, outlive the controller.
  OverloadController(const RouterConfig& config, const PriorityHistogram& histogram)
      : histogram_(histogram), shed_controller_(config) {}

  /// Call it after each sample of the control thread. `site_round_trip` is the typical round trip
  /// to the other nodes of the site, which reveals a queue in the host's network.
  void record_load(const NodeLoad& load, Duration site_round_trip, TimePoint now);

  [[nodiscard]] NodeHealth get_health() const { return health_; }
  /// See `LoopLoad::is_saturated`; of the control and backbone threads.
  [[nodiscard]] bool is_saturated() const { return is_core_saturated_; }
  /// See `NodeStatus::shed_level`.
  [[nodiscard]] float get_shed_level() const {
    return static_cast<float>(shed_controller_.get_level());
  }

 private:
  void update_lag(Duration delay, Duration elapsed);
  ResourceDemand estimate_demand(const LoopLoad& load, Duration elapsed);

  const PriorityHistogram& histogram_;
  ShedController shed_controller_;
  std::optional<TimePoint> sample_time_;
  double lag_ratio_ = 0;
  /// Until `NodeHealth::has_recent_lag` ends.
  Duration recent_lag_time_left_{};
  /// Since the last sample with lag, so that overlapping delays count once.
  Duration uncounted_time_{};
  NodeHealth health_;
  bool is_core_saturated_ = false;

  /// The last queueing delays, and their median, which one pause does not raise.
  std::array<Duration, 3> recent_delays_{};
  Duration standing_delay_{};
  /// The last sample spans a pause.
  bool is_sample_late_ = false;
  /// The share of its input that the thread serves.
  Ewma served_ratio_{1};
};

}  // namespace zephyr
