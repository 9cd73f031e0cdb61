#include "routing/link_monitor.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

/// Smooths keyframe bursts out of the load.
constexpr Duration load_time_constant = 100ms;

/// Storage packets that fill a link for a shorter time are a burst.
constexpr Duration min_storage_saturation = 1s;
/// The usual interval between segments, so that every sender has one to redirect.
constexpr Duration storage_backlog_hold_time = 2s;

/// A channel that opens or returns behind a queue first measures too high a base delay, and each
/// change of that value rebuilds the watch trees of all nodes.
constexpr Duration base_delay_rise_period = 5s;

template <typename T>
void update_beyond_threshold(T& advertised, T measured, T threshold) {
  if (measured > advertised + threshold || measured < advertised - threshold) {
    advertised = measured;
  }
}

}  // namespace

LinkMonitor::LinkMonitor(const RouterConfig& config, const PriorityHistogram& network_histogram)
    : config_(config),
      network_histogram_(network_histogram),
      damper_(config.flap_damper),
      shed_controller_(config),
      capacity_(config) {}

const AdvertisedLink& LinkMonitor::update_link(const LinkSample& sample,
                                               double configured_capacity_bps, TimePoint now) {
  const Duration elapsed = now - last_update_.value_or(now);
  last_update_ = now;
  load_bps_.add_sample(sample.load_bps, Ewma::compute_weight(elapsed, load_time_constant));
  capacity_.add_sample(sample, configured_capacity_bps, elapsed, now);
  const std::optional<double> degraded_capacity_bps = capacity_.find_capacity_bps();
  update_beyond_threshold<float>(link_.capacity_bps,
                                 degraded_capacity_bps.value_or(configured_capacity_bps),
                                 degraded_capacity_bps ? 0.02 * link_.capacity_bps : 0);
  link_.is_up = sample.is_up;
  update_beyond_threshold(link_.burst_duration, sample.burst_duration, link_.burst_duration / 8);
  update_beyond_threshold<float>(link_.burst_loss_ratio, sample.burst_loss_ratio,
                                 link_.burst_loss_ratio / 8);
  if (sample.is_up) {
    link_.is_lossy =
        sample.loss_ratio > (link_.is_lossy ? config_.lossy_exit_ratio : config_.lossy_enter_ratio);
    update_measurements(sample, now);
  } else {
    link_.load_bps = 0;
    base_delay_rise_start_ = never;
  }
  if (config_.placement_policy == PlacementPolicy::full) {
    damper_.record_health(link_.is_up && !link_.is_lossy, now);
    link_.is_withheld = damper_.is_withheld(now);
    shed_controller_.record_demand(
        {.demand_ratio = load_bps_.get_mean() / link_.capacity_bps,
         .target_ratio = config_.target_utilization,
         .sheds_in_queue = true,
         .capacity = link_.capacity_bps},
        link_histogram_.is_empty() ? network_histogram_ : link_histogram_, now);
    link_.shed_level = static_cast<float>(shed_controller_.get_level());
    update_storage_backlog(sample.demand_ratio * configured_capacity_bps, now);
  }
  return link_;
}

void LinkMonitor::reset_damping() {
  damper_ = FlapDamper(config_.flap_damper);
}

void LinkMonitor::update_storage_backlog(double demand_bps, TimePoint now) {
  const bool is_saturated = demand_bps > config_.target_utilization * link_.capacity_bps &&
                            load_bps_.get_mean() < config_.return_utilization * link_.capacity_bps;
  storage_saturation_start_ = is_saturated ? std::min(storage_saturation_start_, now) : never;
  if (storage_saturation_start_ <= now - min_storage_saturation) {
    storage_backlog_end_ = now + storage_backlog_hold_time;
  }
  link_.has_storage_backlog = now < storage_backlog_end_;
}

void LinkMonitor::update_base_delay(Duration measured, TimePoint now) {
  const Duration threshold = std::max<Duration>(2ms, measured / 10);
  base_delay_rise_start_ =
      measured > link_.base_delay + threshold ? std::min(base_delay_rise_start_, now) : never;
  if (link_.base_delay == Duration{} || measured < link_.base_delay - threshold ||
      base_delay_rise_start_ <= now - base_delay_rise_period) {
    link_.base_delay = measured;
    base_delay_rise_start_ = never;
  }
}

void LinkMonitor::update_measurements(const LinkSample& sample, TimePoint now) {
  update_base_delay(std::max(sample.min_round_trip / 2, Duration{1}), now);
  update_beyond_threshold<Duration>(
      link_.delay, std::max(sample.delay, Duration{1}),
      link_.delay == Duration{} ? Duration{} : std::max<Duration>(2ms, link_.delay / 25));
  update_beyond_threshold<Duration>(link_.jitter, sample.jitter,
                                    std::max<Duration>(2ms, link_.jitter / 2));
  update_beyond_threshold<float>(link_.loss_ratio, std::min(sample.loss_ratio, 1.0),
                                 std::max(0.005, 0.25 * link_.loss_ratio));
  // The threshold shrinks with the spare capacity: only a busy link needs an exact load.
  const double spare_bps =
      link_.capacity_bps - std::max<double>(link_.load_bps, load_bps_.get_mean());
  const double threshold_bps = std::max(0.01 * link_.capacity_bps, 0.05 * spare_bps);
  // A failure moves the load to other links, for which it may be large.
  const double detour_threshold_bps =
      std::max(0.05 * min_network_capacity_bps_, 0.25 * link_.load_bps);
  update_beyond_threshold<float>(link_.load_bps, load_bps_.get_mean(),
                                 std::min(threshold_bps, detour_threshold_bps));
}

}  // namespace zephyr
