#include "routing/stream_shedding.h"

#include <algorithm>

#include "routing/tree_builder.h"

namespace zephyr {
namespace {

/// That of the node which handles `stream` in `site`: this node, or else the owner.
float get_node_shed_level(const NetworkGraph& graph, const NetworkView& view, SiteId site,
                          StreamId stream) {
  if (!graph.get_saturated_sites().contains(site)) {
    return 0;
  }
  const std::optional<NodeId> node =
      site == graph.get_local_site() ? view.get_local_node() : view.find_stream_owner(site, stream);
  return node ? view.find_node_status(*node).value_or(NodeStatus{}).shed_level : 0;
}

}  // namespace

SiteSet find_shed_destinations(const NetworkGraph& graph, const NetworkView& view, RouteSpan tree,
                               const StreamDemand& demand) {
  SiteSet destinations;
  visit_tree_edges(tree, [&](SiteId parent, size_t index) {
    const SiteId site = tree[index].site;
    const float level = std::max({get_node_shed_level(graph, view, parent, demand.stream),
                                  get_node_shed_level(graph, view, site, demand.stream),
                                  graph.find_edge(parent, site)->state.shed_level});
    if (level == 0 || compute_shed_priority(demand.stream, demand.audience) >= level) {
      return true;
    }
    destinations |= collect_destinations(get_subtree(tree, index));
    return false;
  });
  return destinations;
}

}  // namespace zephyr
