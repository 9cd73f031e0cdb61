#include "routing/origination_schedule.h"

#include <algorithm>

namespace zephyr {
namespace {

/// The size of each budget of advertisements. It covers one mass reroute.
constexpr int burst_count = 20;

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
  if (!last_origination_) {
    return TimePoint::min();
  }
  const TimePoint urgent_time = *last_origination_ + min_urgent_interval;
  if (previous->stamp.boot_id != next.stamp.boot_id || has_liveness_difference(*previous, next)) {
    return urgent_time;
  }
  const bool is_changed = previous->links != next.links || previous->nodes != next.nodes ||
                          previous->priority_histogram != next.priority_histogram;
  TimePoint time =
      *last_origination_ + (is_changed ? site_count_ * config_.routine_interval_per_site
                                       : config_.advertisement_refresh_interval);
  const auto allow_change = [&](TimePoint earliest_time, TimePoint budget_time) {
    time = std::min(time, std::max(earliest_time, budget_time));
  };
  const TimePoint significant_time = *last_origination_ + config_.advertisement_interval;
  if (is_significant_load_change(*previous, next)) {
    allow_change(has_capacity_drop(*previous, next) ? urgent_time : significant_time,
                 load_budget_.get_ready_time(burst_count * get_load_interval()));
  }
  // Costs leave half of their budget to failures.
  if (is_significant_cost_change(*previous, next)) {
    allow_change(significant_time,
                 cost_budget_.get_ready_time(burst_count / 2 * get_cost_interval()));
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

void OriginationSchedule::record_origination(const Advertisement* previous,
                                             const Advertisement& next, TimePoint now) {
  last_origination_ = now;
  charge_origination(load_budget_, get_load_interval(), now);
  if (previous != nullptr && has_membership_difference(*previous, next) &&
      !has_liveness_difference(*previous, next)) {
    charge_origination(status_budget_, get_cost_interval(), now);
  }
  // A load-triggered advertisement consumes no `cost_budget_` tokens.
  if (previous != nullptr && (has_link_state_difference(*previous, next) ||
                              (is_significant_cost_change(*previous, next) &&
                               !is_significant_load_change(*previous, next)))) {
    charge_origination(cost_budget_, get_cost_interval(), now);
  }
}

}  // namespace zephyr
