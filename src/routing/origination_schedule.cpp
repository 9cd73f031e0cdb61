#include "routing/origination_schedule.h"

#include <algorithm>

namespace zephyr {
namespace {

/// The size of each budget of advertisements. It covers one mass reroute.
constexpr int burst_count = 20;
/// While all sites together advertise more often than this, a load costs one more token for each
/// second of the excess, up to the second value. Loads near a capacity change continually, and a
/// saturated resource that many links share lowers all their capacities.
constexpr Duration network_interval = 8ms;
constexpr Duration max_network_debt = 4s;

bool needs_liveness_token(const Advertisement& previous, const Advertisement& next) {
  return previous.stamp.boot_id != next.stamp.boot_id || has_liveness_difference(previous, next);
}

bool has_capacity_drop(const Advertisement& previous, const Advertisement& next) {
  return std::ranges::any_of(next.links, [&](const auto& entry) {
    const auto link = previous.links.find(entry.first);
    return link != previous.links.end() && entry.second.capacity_bps < link->second.capacity_bps;
  });
}

/// An origination that exceeds `budget` postpones the next one by `interval` at most.
void charge_origination(TokenBucket& budget, Duration interval, TimePoint now) {
  budget.limit_debt(burst_count * interval, now);
  budget.consume_tokens(interval, now);
}

}  // namespace

TimePoint OriginationSchedule::get_origination_time(const Advertisement* previous,
                                                    const Advertisement& next) const {
  if (previous == nullptr) {
    return TimePoint::min();
  }
  const TimePoint urgent_time = last_origination_ + min_urgent_interval;
  if (needs_liveness_token(*previous, next)) {
    return std::max(urgent_time,
                    liveness_budget_.get_ready_time(burst_count * get_liveness_interval()));
  }
  const bool is_changed = previous->links != next.links || previous->nodes != next.nodes ||
                          previous->priority_histogram != next.priority_histogram;
  TimePoint time = last_origination_ + (is_changed ? site_count_ * config_.routine_interval_per_site
                                                   : config_.advertisement_refresh_interval);
  const auto allow_change = [&](TimePoint earliest_time, TimePoint budget_time) {
    time = std::min(time, std::max(earliest_time, budget_time));
  };
  const TimePoint significant_time = last_origination_ + config_.advertisement_interval;
  if (is_significant_load_change(*previous, next)) {
    allow_change(has_capacity_drop(*previous, next) ? urgent_time : significant_time,
                 load_budget_.get_ready_time(burst_count * get_load_interval()));
  }
  const TimePoint spaced_time =
      significant_time + from_seconds(shortage_ * to_seconds(get_cost_interval()));
  if (is_significant_edge_load_change(*previous, next)) {
    allow_change(spaced_time, load_budget_.get_ready_time(burst_count * get_load_interval()));
  }
  // Costs leave half of their budget to failures.
  if (is_significant_cost_change(*previous, next)) {
    allow_change(spaced_time, cost_budget_.get_ready_time(burst_count / 2 * get_cost_interval()));
  }
  if (has_membership_difference(*previous, next)) {
    allow_change(urgent_time, status_budget_.get_ready_time(burst_count * get_cost_interval()));
  }
  if (has_link_state_difference(*previous, next)) {
    // A flapping link leaves a quarter of the budget to the failures of others.
    const int token_count =
        is_single_link_flap(*previous, next) ? burst_count * 3 / 4 : burst_count;
    allow_change(urgent_time, cost_budget_.get_ready_time(token_count * get_cost_interval()));
  }
  return time;
}

void OriginationSchedule::record_advertisement(const Advertisement& flooded, TimePoint now) {
  if (last_advertisement_ && last_advertisement_->stamp == flooded.stamp) {
    return;
  }
  const std::optional<Advertisement> previous = std::exchange(last_advertisement_, flooded);
  load_budget_.limit_debt(burst_count * get_load_interval(), now);
  load_budget_.consume_tokens(from_seconds(to_seconds(get_load_interval()) *
                                           (1 + to_seconds(network_budget_.get_debt(now)))),
                              now);
  if (!previous) {
    return;
  }
  if (needs_liveness_token(*previous, flooded)) {
    charge_origination(liveness_budget_, get_liveness_interval(), now);
  }
  if (has_membership_difference(*previous, flooded) &&
      !has_liveness_difference(*previous, flooded)) {
    charge_origination(status_budget_, get_cost_interval(), now);
  }
  // A load-triggered advertisement consumes no `cost_budget_` tokens.
  if (has_link_state_difference(*previous, flooded) ||
      (is_significant_cost_change(*previous, flooded) &&
       !is_significant_load_change(*previous, flooded) &&
       !is_significant_edge_load_change(*previous, flooded))) {
    charge_origination(cost_budget_, get_cost_interval(), now);
  }
}

void OriginationSchedule::record_network_count(uint64_t total_count, TimePoint now) {
  const auto count = static_cast<int64_t>(total_count - std::exchange(network_count_, total_count));
  network_budget_.consume_tokens(count * network_interval, now);
  network_budget_.limit_debt(max_network_debt, now);
}

}  // namespace zephyr
