#include "routing/baseline_placement.h"

#include "routing/tree_builder.h"

namespace zephyr {
namespace {

/// The parameters of `PlacementPolicy::hysteresis`.
constexpr double hysteresis_gain_ratio = 0.2;
constexpr Duration hysteresis_hold_down = 5s;

}  // namespace

RouteTree build_baseline_tree(const NetworkGraph& graph, PlacementPolicy policy,
                              const Placement::State& state, const SiteSet& destinations,
                              TimePoint now) {
  const SiteId root = graph.get_local_site();
  const RouteSpan tree = state.full_tree;
  TreeBuilder builder(root);
  if (policy == PlacementPolicy::hysteresis) {
    visit_tree_edges(tree, [&](SiteId parent, size_t index) {
      const GraphEdge* edge = graph.find_edge(parent, tree[index].site);
      if (edge != nullptr && edge->is_usable) {
        builder.add_site(parent, edge->to);
      }
      return builder.contains(tree[index].site);
    });
  }
  const bool is_held_down =
      state.path_change_count > 0 && now - state.last_path_change < hysteresis_hold_down;
  for (const SiteId site : destinations) {
    const SitePath path = graph.get_best_paths(site).get_path(site);
    if (!builder.contains(site)) {
      builder.extend_along(path);
    } else if (!is_held_down && sum_path(graph, builder.get_path(site)).cost >
                                    (1 + hysteresis_gain_ratio) * sum_path(graph, path).cost) {
      builder.override_along(path);
    }
  }
  return builder.build_tree(destinations);
}

}  // namespace zephyr
