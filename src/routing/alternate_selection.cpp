#include <algorithm>
#include <cmath>

#include "routing/stream_placer.h"

// The functions of `StreamPlacer` that choose another path when the best one lacks capacity.
namespace zephyr {

/// Leaves to `add_destination` the destinations whose best paths can take all displaced traffic.
void StreamPlacer::move_subtree(const Review& review, RouteSpan subtree, TreeBuilder& builder) {
  const double demand_bps =
      split_headroom_factor * graph_.get_displaced_load_bps() + get_rate_bps(review.state);
  if (std::ranges::all_of(collect_destinations(subtree) & review.destinations, [&](SiteId site) {
        return get_spare_bps(builder.get_extension(get_best_path(site))) >= demand_bps;
      })) {
    return;
  }
  const Alternates alternates = find_alternates(review, subtree);
  if (const SitePath* path = select_alternate(review, alternates)) {
    builder.extend_along(*path);
    visit_tree_edges(alternates.subtree, [&](SiteId parent, size_t index) {
      const GraphEdge* edge = graph_.find_edge(parent, alternates.subtree[index].site);
      const bool is_healthy = edge != nullptr && edge->is_usable && !edge->is_avoided();
      if (is_healthy) {
        builder.add_site(parent, edge->to);
      }
      return is_healthy;
    });
  }
}

void StreamPlacer::add_destination(const Review& review, SiteId destination, TreeBuilder& builder) {
  const SitePath best_path = get_best_path(destination);
  const SitePath* path = nullptr;
  if (get_spare_bps(builder.get_extension(best_path)) < get_rate_bps(review.state)) {
    const RouteEntry leaf{.site = destination, .is_destination = true};
    path = select_alternate(review, find_direct_alternates(review, {&leaf, 1}));
  }
  builder.extend_along(path != nullptr ? *path : best_path);
}

/// Considers each site from the root of `subtree` down to its first destination or branch. The
/// links below the chosen site already carry the stream, so they need no spare capacity.
StreamPlacer::Alternates StreamPlacer::find_alternates(const Review& review, RouteSpan subtree) {
  Alternates best = find_direct_alternates(review, subtree);
  while (!subtree.front().is_destination && subtree.size() > 1 &&
         get_subtree(subtree, 1).size() == subtree.size() - 1) {
    const GraphEdge* edge = graph_.find_edge(subtree[0].site, subtree[1].site);
    subtree = subtree.subspan(1);
    Alternates next = find_direct_alternates(review, subtree);
    if (!best.paths.empty() && edge != nullptr && edge->is_usable &&
        best.lowest_cost + edge->cost <= next.lowest_cost) {
      best.lowest_cost += edge->cost;
    } else {
      best = std::move(next);
    }
  }
  return best;
}

/// Returns the cheapest paths to the root of `subtree` that fit the deadline, as many as the
/// displaced traffic needs.
StreamPlacer::Alternates StreamPlacer::find_direct_alternates(const Review& review,
                                                              RouteSpan subtree) {
  const SiteId target = subtree.front().site;
  Alternates alternates{.subtree = subtree};
  if (!graph_.get_reachable_sites().contains(target)) {
    return alternates;
  }
  const auto [split, is_new] = splits_.try_emplace(target);
  if (is_new) {
    split->second = split_spare_capacity(
        graph_, target, [](const GraphEdge& edge) { return edge.state.shed_level == 0; });
  }
  const Duration max_delay = config_.max_path_delay - compute_tree_delay(graph_, subtree);
  const double demand_bps =
      split_headroom_factor * (graph_.get_displaced_load_bps() + get_rate_bps(review.state));
  double unclaimed_bps = 0;
  for (const WeightedPath& entry : split->second) {
    if (entry.totals.delay <= max_delay) {
      alternates.paths.push_back(&entry);
      alternates.total_spare_bps += entry.spare_bps;
      alternates.lowest_cost = std::min(alternates.lowest_cost, entry.totals.cost);
      unclaimed_bps += std::clamp(get_spare_bps(entry.path), 0.0, entry.spare_bps);
      if (unclaimed_bps >= demand_bps) {
        break;
      }
    }
  }
  return alternates;
}

/// Weights by spare capacity, and prefers paths that still have room for this stream.
const SitePath* StreamPlacer::select_alternate(const Review& review, const Alternates& alternates) {
  for (const double min_spare_bps : {get_rate_bps(review.state), -HUGE_VAL}) {
    absl::InlinedVector<double, 8> weights;
    for (const WeightedPath* entry : alternates.paths) {
      weights.push_back(get_spare_bps(entry->path) >= min_spare_bps ? entry->spare_bps : 0);
    }
    if (const auto index = select_weighted_index(weights, draw_number(review, path_draw))) {
      return &alternates.paths[*index]->path;
    }
  }
  return nullptr;
}

}  // namespace zephyr
