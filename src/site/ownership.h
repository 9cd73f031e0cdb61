#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/topology.h"

namespace zephyr {

/// Picks a stream's owner by rendezvous hashing. The rank of an index does not depend on the site,
/// so sites with the same live indexes pick the same one.
std::optional<NodeIndex> select_owner(std::span<const NodeIndex> live_nodes, StreamId stream);

/// Returns, in ascending order, the other nodes of `node`'s site and its partners in each linked
/// site. The relation is symmetric, and a node has at least three partners where a site has three
/// nodes, so that no single node failure leaves it without one.
std::vector<NodeId> select_monitored_peers(const Topology& topology, NodeId node);

}  // namespace zephyr
