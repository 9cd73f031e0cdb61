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
  /// `config` and `histogram`, which is that of the node's streams, outlive the controller.
  OverloadController(const RouterConfig& config, const PriorityHistogram& histogram)
      : histogram_(histogram), shed_controller_(config) {}

  /// Call it after each sample of the control thread. `host_queue` is the recent peak of the time
  /// that the host's network adds to a round trip.
  void record_load(const NodeLoad& load, DelayPeak host_queue, TimePoint now);

  [[nodiscard]] NodeHealth get_health() const { return health_; }
  /// See `LoopLoad::is_saturated`; of the control and backbone threads.
  [[nodiscard]] bool is_saturated() const { return is_core_saturated_; }
  /// See `NodeStatus::shed_level`.
  [[nodiscard]] float get_shed_level() const {
    return static_cast<float>(shed_controller_.get_level());
  }

 private:
  /// Counts the part of `wait` after `lag_end_time_`, so that overlapping waits count once.
  void add_lag(DelayPeak wait);
  ResourceDemand estimate_demand(const LoopLoad& load, Duration elapsed);

  const PriorityHistogram& histogram_;
  ShedController shed_controller_;
  std::optional<TimePoint> sample_time_;
  double lag_ratio_ = 0;
  TimePoint lag_end_time_ = TimePoint::min();
  TimePoint host_queue_end_time_ = TimePoint::min();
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
