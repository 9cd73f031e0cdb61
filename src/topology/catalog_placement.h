#pragma once

#include "topology/topology.h"

/// Which nodes hold the catalog of a cell's streams; see docs/internals/catalog.md. Each member of
/// the cell stands for one replica, which a large site spreads over its first nodes.
namespace zephyr {

/// The number of nodes over which a site of `node_count` nodes spreads a replica: 1, 8 or 16.
NodeIndex get_default_catalog_width(size_t node_count);
NodeIndex get_catalog_width(const SiteSpec& site);

/// The members of each shard, parallel to `cell.members`. The shards divide the stream ids evenly,
/// in ascending order. A change of one member, or of one site's width, replaces at most one member
/// of each shard. In a cell of three, the node of a `next_catalog_width` follows as a fourth
/// member.
std::vector<std::vector<NodeId>> place_catalog_shards(const Topology& topology,
                                                      const CellSpec& cell);

/// The sites that can have a member of a shard, ascending.
std::vector<SiteId> list_catalog_sites(const Topology& topology);

}  // namespace zephyr
