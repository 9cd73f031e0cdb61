#pragma once

#include <algorithm>

#include "topology/topology.h"

namespace zephyr {

/// The other nodes of the local site, and the nodes of its linked sites.
inline std::vector<NodeId> list_peer_nodes(const Topology& topology, NodeId local_node) {
  std::vector<NodeId> nodes;
  for (const SiteSpec& site : topology.sites) {
    if (site.id == local_node.site || topology.find_link(local_node.site, site.id) != nullptr) {
      std::ranges::remove_copy(site.list_nodes(), std::back_inserter(nodes), local_node);
    }
  }
  return nodes;
}

}  // namespace zephyr
