#include "routing/link_state_view.h"

namespace zephyr {
namespace {

/// Covers the advertisements of all neighbors of a failed hub.
constexpr int update_burst_count = 20;
/// Local repair and the refusal of clients cover the time until a remote status takes effect.
constexpr int status_interval_factor = 8;

}  // namespace

TimePoint LinkStateView::Budget::get_ready_time() const {
  return bucket.get_ready_time(update_burst_count * interval);
}

void LinkStateView::set_topology(const Topology& topology) {
  structure_budget_.interval =
      std::min(std::ssize(topology.list_nodes()) * config_.view_interval_per_node,
               config_.advertisement_interval);
  measurement_budget_.interval = structure_budget_.interval;
  status_budget_.interval = status_interval_factor * structure_budget_.interval;
}

void LinkStateView::record_change(DatabaseChange change) {
  has_new_measurements_ |= change != DatabaseChange::none;
  if (change >= DatabaseChange::status) {
    structural_change_ = std::max(structural_change_, change);
  }
}

TimePoint LinkStateView::get_structural_update_time() const {
  if (structural_change_ == DatabaseChange::none) {
    return never;
  }
  return (structural_change_ == DatabaseChange::status ? status_budget_ : structure_budget_)
      .get_ready_time();
}

TimePoint LinkStateView::get_update_time() const {
  // A new status may precede its version, but the live nodes and the graph must agree.
  const bool can_update_measurements =
      has_new_measurements_ && structural_change_ != DatabaseChange::structure;
  return std::min(get_structural_update_time(),
                  can_update_measurements ? measurement_budget_.get_ready_time() : never);
}

DatabaseChange LinkStateView::update_advertisements(TimePoint now) {
  Budget* budget = &measurement_budget_;
  if (structural_change_ == DatabaseChange::structure || get_structural_update_time() <= now) {
    budget = structural_change_ == DatabaseChange::status ? &status_budget_ : &structure_budget_;
    structural_change_ = DatabaseChange::none;
  }
  budget->bucket.limit_debt(update_burst_count * budget->interval, now);
  budget->bucket.consume_tokens(budget->interval, now);
  ++budget->update_count;
  has_new_measurements_ = false;
  for (const SiteId site : database_.take_changed_sites()) {
    advertisements_[site] = *database_.find_advertisement(site);
  }
  return budget == &measurement_budget_ ? DatabaseChange::measurements : DatabaseChange::structure;
}

const Advertisement* LinkStateView::find_advertisement(SiteId site) const {
  const auto entry = advertisements_.find(site);
  return entry == advertisements_.end() ? nullptr : &entry->second;
}

void LinkStateView::collect_metrics(MetricsSink& sink) const {
  for (const auto& [change, budget] : {std::pair{"measurements", &measurement_budget_},
                                       {"status", &status_budget_},
                                       {"structure", &structure_budget_}}) {
    sink.add_counter("routing_view_updates_total", "Times that the routes were computed again.",
                     budget->update_count, {{"change", change}});
  }
}

}  // namespace zephyr
