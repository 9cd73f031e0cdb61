#pragma once

#include "routing/network_graph.h"
#include "routing/placement.h"

namespace zephyr {

/// Returns a stream's next tree under `shortest_path` or `hysteresis`, the policies without herd
/// control. Every site of `destinations` must be reachable.
RouteTree build_baseline_tree(const NetworkGraph& graph, PlacementPolicy policy,
                              const Placement::State& state, const SiteSet& destinations,
                              TimePoint now);

}  // namespace zephyr
