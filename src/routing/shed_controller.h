#pragma once

#include "base/ewma.h"
#include "routing/router_config.h"
#include "site/priority_histogram.h"

namespace zephyr {

/// What is asked of a link or of a node's threads, as shares of their capacity.
struct ResourceDemand {
  double demand_ratio = 0;
  /// The demand at which shedding aims; below 1.
  double target_ratio = 0;
  /// How long the traffic that is already queued hides the effect of a step.
  Duration queue_delay{};
  /// The resource's queue sheds its excess by priority. A step that is too small then harms no kept
  /// stream, so further steps are later and smaller.
  bool sheds_in_queue = false;
  /// In any unit. A change of it rescales the earlier samples.
  double capacity = 1;
};

/// Finds the shed level at which the demand on a link or node fits its capacity. The level is
/// advertised, so all ingest nodes shed in one order without knowing each other's streams.
///
/// A step scales the kept share of the load by the target over the demand, and the
/// `PriorityHistogram` of the resource's streams converts that share to a level. Further steps
/// correct for the demand that does not depend on the level.
class ShedController {
 public:
  explicit ShedController(const RouterConfig& config) : config_(config) {}

  /// `flowing` is the histogram of the streams that the resource carries now.
  void record_demand(const ResourceDemand& demand, const PriorityHistogram& flowing, TimePoint now);

  [[nodiscard]] double get_level() const { return level_; }

 private:
  /// Returns true if the level must rise. The first step waits for more than a burst.
  bool detect_overload(const ResourceDemand& demand, Duration elapsed, TimePoint now);
  /// The same above level 0 for a resource that sheds in its queue, which absorbs short peaks.
  /// Replaces `demand.demand_ratio` by the ratio from which the next step follows.
  bool smooth_demand(ResourceDemand& demand, Duration elapsed, TimePoint now);
  void raise_level(const ResourceDemand& demand);
  void lower_level(const ResourceDemand& demand);

  const RouterConfig& config_;
  double level_ = 0;
  /// The load of each priority at the last step up at which it flowed.
  PriorityHistogram histogram_;
  TimePoint sample_time_;
  TimePoint overload_start_ = never;
  /// The integral of the demand above 1 since `overload_start_`.
  double backlog_s_ = 0;
  /// Over about one keyframe interval, in the unit of `ResourceDemand::capacity`.
  Ewma mean_demand_;
  /// Until this time, the demand does not show the last step up.
  TimePoint feedback_time_ = TimePoint::min();
  /// The share of the kept load that flows. A restored stream first waits for a keyframe.
  double resumed_ratio_ = 1;
  /// The demand at level 0, extrapolated from the start of the last series of steps up.
  double unshed_demand_ratio_ = 1;
  /// The integral of the headroom since the last step up, which can disprove that extrapolation.
  double unused_capacity_s_ = 0;
  /// The steps up since the demand was last below the threshold of one.
  int raise_count_ = 0;
  TimePoint next_step_time_ = TimePoint::min();
  /// Until this time, a new overload is the return of the last one.
  TimePoint relapse_end_ = TimePoint::min();
};

}  // namespace zephyr
