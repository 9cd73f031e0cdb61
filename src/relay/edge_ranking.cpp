#include "relay/edge_ranking.h"

#include <algorithm>
#include <array>
#include <map>

#include "site/ownership.h"

namespace zephyr {
namespace {

/// About 10 ms of round trip, at two thirds of the speed of light on a path 1.5 times as long as
/// the great circle.
constexpr double equivalent_distance_km = 650;
/// Exceeds every distance, so a site that refuses connections follows all others.
constexpr double connection_limit_distance_km = 30'000;

struct RankedEdge {
  /// How many better edges the same site has.
  size_t site_rank = 0;
  /// That of the nearest edge to which this one is equivalent.
  double distance_km = 0;
  bool is_at_publisher_limit = false;
  /// The lowest of independent exponential draws wins in proportion to its rate.
  double draw = 0;
  const EdgeCandidate* edge = nullptr;

  auto operator<=>(const RankedEdge&) const = default;
};

/// Moves the edge that takes over from the first one to the second rank. If the first one's site
/// fails, each site in turn gets the share of its clients that fits the spare capacity.
void draw_failover_edge(std::span<RankedEdge> ranking, std::mt19937_64& random) {
  std::array<int, max_site_count + 1> load_percents{};
  std::array<int, max_site_count + 1> spare_percents{};
  for (const RankedEdge& entry : ranking) {
    const auto site = std::to_underlying(entry.edge->node.site);
    load_percents[site] += entry.edge->load_percent;
    spare_percents[site] += std::max(100 - entry.edge->load_percent, 0);
  }
  double moved_percent = std::uniform_real_distribution()(random) *
                         load_percents[std::to_underlying(ranking.front().edge->node.site)];
  for (auto entry = ranking.begin() + 1; entry != ranking.end() && entry->site_rank == 0; ++entry) {
    moved_percent -= spare_percents[std::to_underlying(entry->edge->node.site)];
    if (moved_percent < 0) {
      std::rotate(ranking.begin() + 1, entry, entry + 1);
      return;
    }
  }
}

}  // namespace

std::vector<EdgeCandidate> collect_edge_candidates(const NetworkView& view) {
  std::vector<EdgeCandidate> candidates;
  const std::shared_ptr<const Topology> topology = view.share_topology();
  for (const SiteSpec& site : topology->sites) {
    const auto first_index = std::ssize(candidates);
    std::pair best_limits{true, true};
    for (const NodeIndex index : view.get_live_nodes(site.id)) {
      const std::optional<NodeStatus> status = view.find_node_status({site.id, index});
      if (!status || !status->is_accepting_clients || status->is_slow ||
          index >= site.nodes.size()) {
        continue;
      }
      const std::pair limits{status->is_at_connection_limit, status->is_at_publisher_limit};
      if (limits < best_limits) {
        best_limits = limits;
        candidates.erase(candidates.begin() + first_index, candidates.end());
      }
      if (limits == best_limits) {
        candidates.push_back({site.name,
                              NodeId{site.id, index},
                              {topology, &site.nodes[index]},
                              site.latitude,
                              site.longitude,
                              status->edge_load_percent,
                              site.nodes.size(),
                              status->is_at_connection_limit,
                              status->is_at_publisher_limit});
      }
    }
  }
  return candidates;
}

std::vector<const EdgeCandidate*> rank_edges(std::span<const EdgeCandidate> candidates,
                                             double latitude, double longitude, size_t count,
                                             std::mt19937_64& random) {
  std::array<std::optional<double>, max_site_count + 1> distances_km;
  std::vector<double> sorted_distances_km;
  for (const EdgeCandidate& edge : candidates) {
    std::optional<double>& distance_km = distances_km[std::to_underlying(edge.node.site)];
    if (!distance_km) {
      distance_km = compute_distance_km(latitude, longitude, edge.latitude, edge.longitude) +
                    (edge.is_at_connection_limit ? connection_limit_distance_km : 0);
      sorted_distances_km.push_back(*distance_km);
    }
  }
  if (sorted_distances_km.empty()) {
    return {};
  }
  std::ranges::sort(sorted_distances_km);
  // The sites form tiers, each of which starts at the first distance beyond the previous tier.
  std::vector<double> tier_distances_km;
  for (const double distance_km : sorted_distances_km) {
    if (tier_distances_km.empty() ||
        distance_km > tier_distances_km.back() + equivalent_distance_km) {
      tier_distances_km.push_back(distance_km);
    }
  }
  const auto find_tier_km = [&](double distance_km) {
    return *(std::ranges::upper_bound(tier_distances_km, distance_km) - 1);
  };
  // Only the tiers of the `count` nearest sites, and of one more, can appear in the result.
  const double max_km =
      find_tier_km(sorted_distances_km[std::min(count, sorted_distances_km.size() - 1)]);
  std::vector<RankedEdge> ranking;
  for (const EdgeCandidate& edge : candidates) {
    if (const double distance_km = find_tier_km(*distances_km[std::to_underlying(edge.node.site)]);
        distance_km <= max_km) {
      const double spare_percent = std::max(100 - edge.load_percent, 1);
      ranking.push_back({.distance_km = distance_km,
                         .is_at_publisher_limit = edge.is_at_publisher_limit,
                         .draw = std::exponential_distribution(spare_percent)(random),
                         .edge = &edge});
    }
  }
  std::ranges::sort(ranking);
  std::map<SiteId, size_t> site_counts;
  for (RankedEdge& entry : ranking) {
    entry.site_rank = site_counts[entry.edge->node.site]++;
  }
  std::ranges::sort(ranking);
  draw_failover_edge(ranking, random);
  ranking.resize(std::min(count, ranking.size()));
  std::vector<const EdgeCandidate*> edges(ranking.size());
  std::ranges::transform(ranking, edges.begin(), &RankedEdge::edge);
  return edges;
}

void apply_stream_affinity(std::span<const EdgeCandidate*> edges,
                           std::span<const EdgeCandidate> candidates, StreamId stream,
                           StreamAffinity& affinity) {
  std::map<SiteId, std::vector<const EdgeCandidate**>> slots_by_site;
  for (const EdgeCandidate*& edge : edges) {
    slots_by_site[edge->node.site].push_back(&edge);
  }
  for (const auto& [site, slots] : slots_by_site) {
    // The candidates of a site are adjacent.
    const auto is_in_site = [&](const EdgeCandidate& edge) { return edge.node.site == site; };
    const auto first = std::ranges::find_if(candidates, is_in_site);
    std::vector<NodeIndex> indexes;
    for (auto edge = first; edge != candidates.end() && is_in_site(*edge); ++edge) {
      indexes.push_back(edge->node.index);
    }
    // Only the first edge is expected to get the client.
    const std::vector<NodeIndex> ranking =
        slots.front() == edges.data()
            ? affinity.rank_nodes(site, indexes, first->site_node_count, stream, slots.size())
            : rank_owners(indexes, first->site_node_count, stream);
    for (size_t rank = 0; rank < slots.size(); ++rank) {
      *slots[rank] = &first[std::ranges::lower_bound(indexes, ranking[rank]) - indexes.begin()];
    }
  }
}

}  // namespace zephyr
