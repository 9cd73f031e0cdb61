#pragma once

#include <boost/circular_buffer.hpp>

#include "base/loop_load.h"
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
  /// Call it after each sample of the control thread. `site_round_trip` is the typical round trip
  /// to the other nodes of the site, which reveals a queue in the host's network.
  void record_load(const NodeLoad& load, Duration site_round_trip, TimePoint now);

  [[nodiscard]] NodeHealth get_health() const { return health_; }
  [[nodiscard]] bool should_refuse_clients() const { return is_core_saturated_ || position_ > 0; }
  /// See `NodeStatus::shed_level`.
  [[nodiscard]] float get_shed_level() const;

 private:
  struct Sample {
    TimePoint time;
    LoopLoad load;
  };

  /// The median of the last three samples.
  [[nodiscard]] Duration compute_standing_delay() const;
  /// In seconds per second. A thread that serves a share s of its input falls behind by 1 - s.
  [[nodiscard]] double compute_delay_growth() const;
  /// The share of the demand that must go for the queue to drain; negative while it drains fast.
  [[nodiscard]] double estimate_excess() const;
  void update_lag(Duration delay, Duration elapsed);
  void update_shed_level(Duration elapsed, TimePoint now);
  void raise_level(double excess, TimePoint now);
  void lower_level(const LoopLoad& load, TimePoint now);

  static constexpr size_t window_sample_count = 7;

  boost::circular_buffer<Sample> samples_{window_sample_count};
  double lag_ratio_ = 0;
  /// Since the last sample with lag, so that overlapping delays count once.
  Duration uncounted_time_{};
  NodeHealth health_;
  bool is_core_saturated_ = false;

  /// The shed level without the interval that holds no stream's priority.
  double position_ = 0;
  /// Follows a falling `position_` with the delay of restored streams, which wait for a keyframe.
  double effective_position_ = 0;
  /// Scales the steps. The load that a step removes depends on the streams' audiences, which a
  /// transit node does not know, so the gain halves with each reversal.
  double gain_ = 1;
  /// The last step; 0 if that lowered the level.
  double last_raise_ = 0;
  /// The next step of a fast restoration.
  double restore_step_ = 0;
  /// A mean, from which the utilization falls when the overload ends.
  double usual_utilization_ = 0;
  /// At the last step up.
  bool had_cpu_competition_ = false;
  /// See `overload::max_delay_integral_s2`.
  double delay_integral_s2_ = 0;
  TimePoint step_time_ = TimePoint::min();
};

}  // namespace zephyr
