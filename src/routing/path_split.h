#pragma once

#include <vector>

#include "base/unit_interval.h"
#include "routing/tree_builder.h"

namespace zephyr {

/// The alternates are chosen to hold this multiple of the traffic that may move to them, because
/// every source picks the same ones without knowing of the others.
inline constexpr double split_headroom_factor = 2;

struct WeightedPath {
  SitePath path;
  PathTotals totals;
  /// The path's share of the spare capacity; a bottleneck that paths share is counted once.
  double spare_bps = 0;
};

/// Divides the spare capacity from the local site to `target` among paths, cheapest first. It uses
/// edges that `is_allowed` accepts and that are not lossy, and withheld ones only if no other path
/// has spare capacity.
std::vector<WeightedPath> split_spare_capacity(
    const NetworkGraph& graph, SiteId target, absl::FunctionRef<bool(const GraphEdge&)> is_allowed);

/// Picks an index with probability proportional to its weight, given a uniform `draw` in [0, 1).
/// Empty if no weight is positive.
std::optional<size_t> select_weighted_index(std::span<const double> weights, double draw);

}  // namespace zephyr
