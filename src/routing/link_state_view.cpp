#include "routing/link_state_view.h"

namespace zephyr {
namespace {

/// Covers the advertisements of all neighbors of a failed hub.
constexpr int update_burst_count = 20;
/// Local repair and the refusal of clients cover the time until a remote status takes effect.
constexpr int status_interval_factor = 8;
/// Such changes move no stream.
constexpr int routine_interval_factor = 8;
constexpr int measurement_shortage_factor = 4;

}  // namespace

TimePoint LinkStateView::get_ready_time(const Budget& budget) const {
  return std::max(
      budget.bucket.get_ready_time(update_burst_count * budget.interval),
      budget.update_time + from_seconds(shortage_ * to_seconds(budget.shortage_interval)));
}

void LinkStateView::set_topology(const Topology& topology) {
  const Duration interval =
      std::min(std::ssize(topology.list_nodes()) * config_.view_interval_per_node,
               config_.advertisement_interval);
  structure_budget_.interval = structure_budget_.shortage_interval = interval;
  status_budget_.interval = status_budget_.shortage_interval = status_interval_factor * interval;
  routine_budget_.interval = routine_budget_.shortage_interval = routine_interval_factor * interval;
  measurement_budget_.interval = interval;
  measurement_budget_.shortage_interval = measurement_shortage_factor * interval;
}

void LinkStateView::record_change(DatabaseChange change) {
  pending_change_ = std::max(pending_change_, change);
  if (change >= DatabaseChange::status) {
    structural_change_ = std::max(structural_change_, change);
  }
}

TimePoint LinkStateView::get_structural_update_time() const {
  if (structural_change_ == DatabaseChange::none) {
    return never;
  }
  return get_ready_time(structural_change_ == DatabaseChange::status ? status_budget_
                                                                     : structure_budget_);
}

TimePoint LinkStateView::get_update_time() const {
  // A new status may precede its version, but the live nodes and the graph must agree.
  if (pending_change_ == DatabaseChange::none || structural_change_ == DatabaseChange::structure) {
    return get_structural_update_time();
  }
  return std::min(get_structural_update_time(),
                  get_ready_time(pending_change_ == DatabaseChange::routine ? routine_budget_
                                                                            : measurement_budget_));
}

ViewChange LinkStateView::update_advertisements(TimePoint now) {
  ViewChange change{.sites = database_.take_changed_sites(),
                    .is_structural = structural_change_ == DatabaseChange::structure ||
                                     get_structural_update_time() <= now};
  for (const SiteId site : change.sites) {
    Advertisement& copy = advertisements_.get_or_insert(site);
    if (has_membership_difference(copy, *database_.find_advertisement(site))) {
      membership_sites_.insert(site);
    }
    copy = *database_.find_advertisement(site);
  }
  Budget* budget =
      pending_change_ == DatabaseChange::routine ? &routine_budget_ : &measurement_budget_;
  pending_change_ = DatabaseChange::none;
  if (change.is_structural) {
    budget = structural_change_ == DatabaseChange::status ? &status_budget_ : &structure_budget_;
    structural_change_ = DatabaseChange::none;
    change.membership_sites = std::exchange(membership_sites_, {});
  }
  budget->bucket.limit_debt(update_burst_count * budget->interval, now);
  budget->bucket.consume_tokens(budget->interval, now);
  budget->update_time = now;
  ++budget->update_count;
  return change;
}

void LinkStateView::collect_metrics(MetricsSink& sink) const {
  for (const auto& [change, budget] : {std::pair{"routine", &routine_budget_},
                                       {"measurements", &measurement_budget_},
                                       {"status", &status_budget_},
                                       {"structure", &structure_budget_}}) {
    sink.add_counter("routing_view_updates_total", "Times that the routes were computed again.",
                     budget->update_count, {{"change", change}});
  }
}

}  // namespace zephyr
