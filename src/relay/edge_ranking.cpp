#include "relay/edge_ranking.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace zephyr {
namespace {

/// About 10 ms of round trip, at two thirds of the speed of light on a path 1.5 times as long as
/// the great circle.
constexpr double equivalent_distance_km = 650;

struct RankedEdge {
  /// How many better edges the same site has.
  size_t site_rank = 0;
  /// 0 for the edges that are equivalent to the nearest one.
  double distance_km = 0;
  /// The lowest of independent exponential draws wins in proportion to its rate.
  double draw = 0;
  const EdgeCandidate* edge = nullptr;

  auto operator<=>(const RankedEdge&) const = default;
};

}  // namespace

std::vector<EdgeCandidate> collect_edge_candidates(const NetworkView& view) {
  std::vector<EdgeCandidate> candidates;
  for (const SiteSpec& site : view.get_topology().sites) {
    for (const NodeIndex index : view.get_live_nodes(site.id)) {
      const std::optional<NodeStatus> status = view.find_node_status({site.id, index});
      if (status && status->is_accepting_clients && index < site.nodes.size()) {
        candidates.push_back({site.name, NodeId{site.id, index}, site.nodes[index], site.latitude,
                              site.longitude, status->edge_load_percent});
      }
    }
  }
  return candidates;
}

std::vector<const EdgeCandidate*> rank_edges(std::span<const EdgeCandidate> candidates,
                                             double latitude, double longitude, size_t count,
                                             std::mt19937_64& random) {
  std::vector<RankedEdge> ranking;
  double nearest_km = std::numeric_limits<double>::infinity();
  for (const EdgeCandidate& edge : candidates) {
    const double spare_percent = std::max(100 - edge.load_percent, 1);
    ranking.push_back(
        {.distance_km = compute_distance_km(latitude, longitude, edge.latitude, edge.longitude),
         .draw = std::exponential_distribution(spare_percent)(random),
         .edge = &edge});
    nearest_km = std::min(nearest_km, ranking.back().distance_km);
  }
  for (RankedEdge& entry : ranking) {
    if (entry.distance_km <= nearest_km + equivalent_distance_km) {
      entry.distance_km = 0;
    }
  }
  std::ranges::sort(ranking);
  std::map<SiteId, size_t> site_counts;
  for (RankedEdge& entry : ranking) {
    entry.site_rank = site_counts[entry.edge->node.site]++;
  }
  std::ranges::sort(ranking);
  ranking.resize(std::min(count, ranking.size()));
  std::vector<const EdgeCandidate*> edges(ranking.size());
  std::ranges::transform(ranking, edges.begin(), &RankedEdge::edge);
  return edges;
}

}  // namespace zephyr
