#pragma once

#include <random>
#include <span>
#include <vector>

#include "site/stream_affinity.h"
#include "topology/network_view.h"

namespace zephyr {

/// A node that is alive, reachable, not slow, and accepts clients.
struct EdgeCandidate {
  std::string site_name;
  NodeId node;
  std::shared_ptr<const NodeSpec> addresses;
  double latitude = 0;
  double longitude = 0;
  uint8_t load_percent = 0;
  size_t site_node_count = 1;
  bool is_at_connection_limit = false;
  bool is_at_publisher_limit = false;
};

/// Ascending by node within each site. Has an edge that is at a limit of connections or publishers
/// only if its site has no better one.
std::vector<EdgeCandidate> collect_edge_candidates(const NetworkView& view);

/// Returns up to `count` edges for a client at the given position, best first. Edges about equally
/// near are drawn in proportion to their spare capacity, which spreads a flash crowd. No site
/// appears twice before every site has appeared, so a failover leaves a failed site. The second
/// edge is a farther one for the share of the first site's clients that nearer ones cannot take.
std::vector<const EdgeCandidate*> rank_edges(std::span<const EdgeCandidate> candidates,
                                             double latitude, double longitude, size_t count,
                                             std::mt19937_64& random);

/// Replaces each of `edges` by the node of its site that suits `stream`.
void apply_stream_affinity(std::span<const EdgeCandidate*> edges,
                           std::span<const EdgeCandidate> candidates, StreamId stream,
                           StreamAffinity& affinity);

}  // namespace zephyr
