#pragma once

#include <optional>
#include <span>
#include <vector>

#include "topology/topology.h"

namespace zephyr {

/// Picks a stream's owner among `live_nodes`, which are ascending. Each configured node owns one
/// range of the stream hashes, so it exchanges streams with few nodes of a linked site of any size.
/// The streams of a dead node are spread over the others by rendezvous hashing.
std::optional<NodeIndex> select_owner(std::span<const NodeIndex> live_nodes,
                                      size_t configured_node_count, StreamId stream);

/// Returns `live_nodes` in the order in which they would own `stream` if each failed in turn.
std::vector<NodeIndex> rank_owners(std::span<const NodeIndex> live_nodes,
                                   size_t configured_node_count, StreamId stream);

/// Returns, in ascending order, the other nodes of `node`'s site and its partners in each linked
/// site. The relation is symmetric. The partners own all of the node's streams while they are live,
/// and are at least two where a site has two nodes, so no single node failure removes them all.
std::vector<NodeId> select_monitored_peers(const Topology& topology, NodeId node);

}  // namespace zephyr
