#include "routing/link_state_view.h"

namespace zephyr {
namespace {

/// Covers the advertisements of all neighbors of a failed hub.
constexpr int update_burst_count = 20;

}  // namespace

void LinkStateView::set_topology(const Topology& topology) {
  structure_budget_.interval =
      std::min(std::ssize(topology.list_nodes()) * config_.view_interval_per_node,
               config_.advertisement_interval);
  measurement_budget_.interval = structure_budget_.interval;
}

TimePoint LinkStateView::get_update_time() const {
  if (pending_change_ == DatabaseChange::none) {
    return never;
  }
  const Budget& budget =
      pending_change_ == DatabaseChange::structure ? structure_budget_ : measurement_budget_;
  return budget.bucket.get_ready_time(update_burst_count * budget.interval);
}

DatabaseChange LinkStateView::update_advertisements(TimePoint now) {
  Budget& budget =
      pending_change_ == DatabaseChange::structure ? structure_budget_ : measurement_budget_;
  budget.bucket.limit_debt(update_burst_count * budget.interval, now);
  budget.bucket.consume_tokens(budget.interval, now);
  ++budget.update_count;
  for (const SiteId site : database_.take_changed_sites()) {
    advertisements_[site] = *database_.find_advertisement(site);
  }
  return std::exchange(pending_change_, DatabaseChange::none);
}

const Advertisement* LinkStateView::find_advertisement(SiteId site) const {
  const auto entry = advertisements_.find(site);
  return entry == advertisements_.end() ? nullptr : &entry->second;
}

void LinkStateView::collect_metrics(MetricsSink& sink) const {
  for (const auto& [change, budget] :
       {std::pair{"measurements", &measurement_budget_}, {"structure", &structure_budget_}}) {
    sink.add_counter("routing_view_updates_total", "Times that the routes were computed again.",
                     budget->update_count, {{"change", change}});
  }
}

}  // namespace zephyr
