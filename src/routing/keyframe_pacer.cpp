#include "routing/keyframe_pacer.h"

#include <algorithm>

#include "routing/tree_builder.h"

namespace zephyr {
namespace {

/// Keyframes get this share of a link that has less spare capacity.
constexpr double min_capacity_share = 0.1;
/// The spare capacity of this duration is available at once.
constexpr Duration max_burst_duration = 100ms;

}  // namespace

bool KeyframePacer::try_admit_keyframe(RouteSpan tree, double rate_bps, TimePoint now) {
  budgets_.resize(graph_.get_edges().size());
  absl::InlinedVector<const GraphEdge*, 4> edges;
  visit_tree_edges(tree, [&](SiteId parent, size_t index) {
    const GraphEdge* edge = graph_.find_edge(parent, tree[index].site);
    // The viewers that leave a delayed site need keyframes at their next edges.
    const bool is_abandoned = graph_.get_delayed_sites().contains(tree[index].site) &&
                              get_subtree(tree, index).size() == 1;
    if (edge != nullptr && edge->is_usable && !is_abandoned) {
      edges.push_back(edge);
    }
    return true;
  });
  if (std::ranges::any_of(edges, [&](const GraphEdge* edge) {
        return budgets_[edge->index].get_debt(now) > max_burst_duration;
      })) {
    return false;
  }
  for (const GraphEdge* edge : edges) {
    const double spare_bps =
        std::max({edge->spare_bps, min_capacity_share * edge->state.capacity_bps, rate_bps, 1.0});
    budgets_[edge->index].consume_tokens(
        from_seconds(to_seconds(keyframe_media_duration) * rate_bps / spare_bps), now);
  }
  return true;
}

}  // namespace zephyr
