#include "routing/shed_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ewma.h"

namespace zephyr {
namespace {

/// A shorter backlog leaves frames on time.
constexpr double max_backlog_s = 0.15;
/// While a link sheds, the peaks of the kept streams may leave this backlog.
constexpr double max_kept_backlog_s = 0.04;
/// Smooths the peaks of streams whose keyframes coincide.
constexpr Duration mean_demand_time_constant = 1s;
/// A level needs this long to reach the ingest nodes, and its effect to return and be measured.
constexpr Duration feedback_delay = 700ms;
/// A link's smoothed load still has a tenth of its earlier excess after that delay.
constexpr Duration link_feedback_delay = 1200ms;
/// Restored streams resume at their next keyframes, within about this time.
constexpr Duration resume_time_constant = 1500ms;
/// One step up keeps at least this part of the load.
constexpr double min_step_factor = 0.25;
/// Restoring too few streams delays only those, so a step down takes only this part of a small
/// headroom.
constexpr double min_restore_gain = 0.5;
/// Streams return slowly even above the target, in case the demand does not depend on them.
constexpr double min_headroom = 0.02;
/// Less than any one stream. A share of 0 could not be scaled up again.
constexpr double min_kept_share = 1e-9;
/// Steps down of the right size leave less than this integral of the headroom before the restored
/// streams have filled it.
constexpr double max_unused_capacity_s = 2;

}  // namespace

void ShedController::record_demand(const ResourceDemand& sample, const PriorityHistogram& flowing,
                                   TimePoint now) {
  const Duration elapsed =
      std::min(now - std::exchange(sample_time_, now), config_.rebalance_interval);
  resumed_ratio_ += (1 - resumed_ratio_) * Ewma::compute_weight(elapsed, resume_time_constant);
  ResourceDemand demand = sample;
  const bool is_overloaded = level_ > 0 && sample.sheds_in_queue
                                 ? smooth_demand(demand, elapsed, now)
                                 : detect_overload(demand, elapsed, now);
  unused_capacity_s_ = std::max(
      unused_capacity_s_ + (demand.target_ratio - demand.demand_ratio) * to_seconds(elapsed), 0.0);
  if (now < next_step_time_) {
    return;
  }
  raise_count_ = is_overloaded ? raise_count_ : 0;
  // Only an actual excess repeats a step: the utilization of a thread on a crowded host can be high
  // whatever its load.
  if (is_overloaded && (raise_count_ == 0 || demand.demand_ratio > 1)) {
    ++raise_count_;
    histogram_.replace_kept_loads(level_, flowing);
    raise_level(demand);
    mean_demand_ = Ewma(demand.target_ratio * demand.capacity);
    backlog_s_ = 0;
    feedback_time_ = now + feedback_delay;
    // The queue drains, and then that of the repairs which it caused.
    next_step_time_ = now + (demand.sheds_in_queue ? link_feedback_delay : feedback_delay) +
                      2 * demand.queue_delay;
  } else if (level_ > 0) {
    lower_level(demand);
    next_step_time_ = now + config_.advertisement_interval;
    relapse_end_ = now + config_.return_period;
  }
}

bool ShedController::smooth_demand(ResourceDemand& demand, Duration elapsed, TimePoint now) {
  if (now >= feedback_time_) {
    mean_demand_.add_sample(demand.demand_ratio * demand.capacity,
                            Ewma::compute_weight(elapsed, mean_demand_time_constant));
    backlog_s_ = std::max(backlog_s_ + (demand.demand_ratio - 1) * to_seconds(elapsed), 0.0);
  }
  overload_start_ = never;
  const double mean_ratio = mean_demand_.get_mean() / demand.capacity;
  const bool has_backlog = backlog_s_ > max_kept_backlog_s && demand.demand_ratio > 1;
  if (!has_backlog && mean_ratio > (1 + demand.target_ratio) / 2) {
    demand.demand_ratio = mean_ratio;
    return true;
  }
  // The interval between two peaks is no headroom.
  demand.demand_ratio = std::max(demand.demand_ratio, mean_ratio);
  return has_backlog;
}

bool ShedController::detect_overload(const ResourceDemand& demand, Duration elapsed,
                                     TimePoint now) {
  // The demand on an overloaded resource dips below its capacity between keyframes, but not far
  // and not on average. Traffic beyond the deadline has expired.
  backlog_s_ = level_ > 0 || demand.demand_ratio < config_.return_utilization
                   ? 0
                   : std::clamp(backlog_s_ + (demand.demand_ratio - 1) * to_seconds(elapsed), 0.0,
                                to_seconds(relay_frame_deadline));
  overload_start_ = backlog_s_ > 0 ? std::min(overload_start_, now) : never;
  if (level_ > 0) {
    return demand.demand_ratio > (1 + demand.target_ratio) / 2;
  }
  const bool is_lasting = backlog_s_ + to_seconds(demand.queue_delay) > max_backlog_s &&
                          (overload_start_ <= now - config_.shed_delay || now < relapse_end_);
  const bool is_deadline_near =
      to_seconds(relay_frame_deadline - demand.queue_delay) < max_backlog_s;
  return demand.demand_ratio > 1 && (is_lasting || is_deadline_near);
}

void ShedController::raise_level(const ResourceDemand& demand) {
  const double flowing_share =
      histogram_.compute_kept_share(level_) * std::exchange(resumed_ratio_, 1);
  unused_capacity_s_ = 0;
  if (raise_count_ == 1) {
    // The repairs that an overload causes are an unknown part of its excess.
    unshed_demand_ratio_ = std::sqrt(demand.demand_ratio) / flowing_share;
  }
  // If the last step was too small, part of the demand does not depend on the level.
  const int exponent = demand.sheds_in_queue ? std::max(raise_count_ - 1, 1) : raise_count_;
  const double step_factor = std::pow(demand.target_ratio / demand.demand_ratio, exponent);
  level_ = histogram_.find_shed_level(
      std::max(flowing_share * std::max(step_factor, min_step_factor), min_kept_share));
}

void ShedController::lower_level(const ResourceDemand& demand) {
  const double kept_share = histogram_.compute_kept_share(level_);
  const double flowing_share = kept_share * resumed_ratio_;
  const double headroom = std::max(demand.target_ratio - demand.demand_ratio, min_headroom);
  if (unused_capacity_s_ > max_unused_capacity_s) {
    // The extrapolation has counted demand that does not depend on the level, or has ended.
    unshed_demand_ratio_ = 1;
  }
  // The first bound is the lower one if the overload has ended. The second is if nearly everything
  // is shed, so that the demand is mostly that of an idle resource.
  const double demand_per_share =
      std::min(demand.demand_ratio / flowing_share, unshed_demand_ratio_);
  // Threads that share a CPU overstate their headroom, unless it is large.
  const double gain = std::max(headroom / demand.target_ratio, min_restore_gain);
  if (const double share = flowing_share + gain * headroom / demand_per_share; share > kept_share) {
    level_ = histogram_.find_shed_level(share);
    resumed_ratio_ = flowing_share / std::min(share, 1.0);
  }
}

}  // namespace zephyr
