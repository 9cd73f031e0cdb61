#include "routing/path_split.h"

#include <algorithm>
#include <numeric>

namespace zephyr {
namespace {

constexpr size_t max_path_count = 8;

}  // namespace

std::vector<WeightedPath> split_spare_capacity(
    const NetworkGraph& graph, SiteId target,
    absl::FunctionRef<bool(const GraphEdge&)> is_allowed) {
  std::vector<double> residual_bps;
  for (const GraphEdge& edge : graph.get_edges()) {
    residual_bps.push_back(edge.spare_bps);
  }
  std::vector<WeightedPath> split;
  bool allows_withheld = false;
  while (split.size() < max_path_count) {
    const ShortestPaths paths = graph.compute_shortest_paths([&](const GraphEdge& edge) {
      const bool has_spare = residual_bps[edge.index] > 0;
      // A link that has lost capacity still offers the rest, at its higher cost.
      const bool is_healthy =
          !edge.is_impaired() && !edge.is_draining && (allows_withheld || !edge.state.is_withheld);
      return has_spare && is_healthy && is_allowed(edge) ? std::optional(edge.cost) : std::nullopt;
    });
    if (!paths.is_reachable(target)) {
      if (!split.empty() || allows_withheld) {
        break;
      }
      allows_withheld = true;
      continue;
    }
    WeightedPath entry{.path = paths.get_path(target),
                       .spare_bps = std::numeric_limits<double>::max()};
    entry.totals = sum_path(graph, entry.path);
    const auto get_residual = [&](size_t hop) -> double& {
      return residual_bps[graph.find_edge(entry.path[hop - 1], entry.path[hop])->index];
    };
    for (size_t hop = 1; hop < entry.path.size(); ++hop) {
      entry.spare_bps = std::min(entry.spare_bps, get_residual(hop));
    }
    for (size_t hop = 1; hop < entry.path.size(); ++hop) {
      get_residual(hop) -= entry.spare_bps;
    }
    split.push_back(std::move(entry));
  }
  return split;
}

std::optional<size_t> select_weighted_index(std::span<const double> weights, double draw) {
  double remainder = draw * std::accumulate(weights.begin(), weights.end(), 0.0);
  std::optional<size_t> selected;
  for (size_t index = 0; index < weights.size() && remainder >= 0; ++index) {
    if (weights[index] > 0) {
      selected = index;
      remainder -= weights[index];
    }
  }
  return selected;
}

}  // namespace zephyr
