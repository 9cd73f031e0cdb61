#include "routing/route_snapshot.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "site/ownership.h"

namespace zephyr {
namespace {

/// Within this time a site's nodes have reported their watches to a new owner.
constexpr Duration owner_failover_time = 50ms;

}  // namespace

RouteSnapshot::RouteSnapshot(const RouterConfig& config, NodeId local_node)
    : local_node_(local_node), graph_(config, local_node.site) {}

void RouteSnapshot::set_topology(Topology topology) {
  graph_.set_topology(topology);
  std::vector<NodeId> peers = select_monitored_peers(topology, local_node_);
  configuration_ =
      std::make_shared<Configuration>(Configuration{std::move(topology), std::move(peers)});
}

void RouteSnapshot::apply_advertisements(const AdvertisementMap& advertisements,
                                         const ViewChange& change, TimePoint now) {
  const SiteSet previous_sites = graph_.get_reachable_sites();
  graph_.apply_advertisements(advertisements, change.sites, now);
  if (!change.is_structural) {
    return;
  }
  ++version_;
  const SiteSet& reachable_sites = graph_.get_reachable_sites();
  const SiteSet changed_sites = change.membership_sites | (previous_sites - reachable_sites) |
                                (reachable_sites - previous_sites);
  if (changed_sites.empty()) {
    return;
  }
  NodeList owners = get_site(local_node_.site).owner_nodes;
  auto sites = std::make_shared<SiteTable>(*sites_);
  for (const SiteId site : changed_sites) {
    (*sites)[std::to_underlying(site)] = {};
  }
  for (const SiteSpec& site : get_topology().sites) {
    if (changed_sites.contains(site.id)) {
      (*sites)[std::to_underlying(site.id)] = collect_site_nodes(site, advertisements);
    }
  }
  has_older_release_ = std::ranges::any_of(*sites, &SiteNodes::has_older_release);
  sites_ = std::move(sites);
  if (!std::ranges::includes(get_site(local_node_.site).owner_nodes, owners)) {
    owners_before_failure_ = std::move(owners);
    owner_failover_end_ = now + owner_failover_time;
  }
  ++membership_version_;
}

RouteSnapshot::SiteNodes RouteSnapshot::collect_site_nodes(
    const SiteSpec& site, const AdvertisementMap& advertisements) const {
  SiteNodes nodes;
  const Advertisement* advertisement = advertisements.find_advertisement(site.id);
  if (advertisement != nullptr && graph_.get_reachable_sites().contains(site.id)) {
    nodes.configured_node_count = advertisement->configured_node_count;
    for (const auto& [index, status] : advertisement->nodes) {
      if (index < site.nodes.size()) {
        nodes.live_nodes.push_back(index);
      }
      nodes.delayed_nodes[index] = status.is_delayed;
      nodes.has_older_release |= status.protocol_version < ProtocolVersion::release_0_5;
      // The nodes of a site must agree on its owners, also if one has missed a reload.
      if (index < site.nodes.size() || site.id == local_node_.site) {
        nodes.member_nodes.push_back(index);
        nodes.bypassed_nodes[index] = status.is_bypassed();
      }
    }
  } else if (site.id == local_node_.site) {
    nodes.live_nodes = nodes.member_nodes = {local_node_.index};
  }
  if (nodes.bypassed_nodes.count() == nodes.member_nodes.size()) {
    nodes.bypassed_nodes.reset();
  }
  std::ranges::copy_if(nodes.member_nodes, std::back_inserter(nodes.owner_nodes),
                       [&](NodeIndex index) { return !nodes.bypassed_nodes[index]; });
  return nodes;
}

std::optional<NodeId> RouteSnapshot::find_stream_owner(SiteId site, StreamId stream) const {
  const SiteNodes& nodes = get_site(site);
  const std::optional<NodeIndex> owner =
      select_owner(nodes.owner_nodes, nodes.configured_node_count, stream);
  return owner ? std::optional(NodeId{site, *owner}) : std::nullopt;
}

Successors RouteSnapshot::list_successors(NodeIndex index, StreamId stream) const {
  const SiteNodes& nodes = get_site(local_node_.site);
  absl::InlinedVector<NodeIndex, max_nodes_per_site> others;
  std::ranges::remove_copy(nodes.owner_nodes, std::back_inserter(others), index);
  Successors successors;
  while (!others.empty() && successors.size() < max_successor_count) {
    successors.push_back(*select_owner(others, nodes.configured_node_count, stream));
    others.erase(std::ranges::find(others, successors.back()));
  }
  return successors;
}

std::optional<Duration> RouteSnapshot::find_path_delay(SiteId site) const {
  return graph_.get_reachable_sites().contains(site)
             ? std::optional(graph_.get_best_paths(site).get_vertex(site).delay)
             : std::nullopt;
}

std::optional<Duration> RouteSnapshot::find_base_link_delay(SiteId first, SiteId second) const {
  const GraphEdge* edge = graph_.find_edge(first, second);
  if (edge == nullptr || !edge->is_usable) {
    return std::nullopt;
  }
  return (edge->state.base_delay + graph_.find_edge(second, first)->state.base_delay) / 2;
}

std::optional<Duration> RouteSnapshot::find_link_delay(SiteId from, SiteId to) const {
  const GraphEdge* edge = graph_.find_edge(from, to);
  return edge != nullptr && edge->state.delay > Duration{} ? std::optional(edge->state.delay)
                                                           : std::nullopt;
}

bool RouteSnapshot::is_monitored(NodeId node) const {
  return std::ranges::binary_search(get_monitored_peers(), node);
}

bool RouteSnapshot::is_neighbor(NodeId node) const {
  return node != local_node_ && get_topology().find_node(node) != nullptr &&
         (node.site == local_node_.site ||
          graph_.find_edge(local_node_.site, node.site) != nullptr);
}

bool RouteSnapshot::is_owner_failing_over(StreamId stream, TimePoint now) const {
  if (now >= owner_failover_end_) {
    return false;
  }
  const SiteNodes& nodes = get_site(local_node_.site);
  const std::optional<NodeIndex> owner =
      select_owner(owners_before_failure_, nodes.configured_node_count, stream);
  return owner && !std::ranges::binary_search(nodes.owner_nodes, *owner);
}

}  // namespace zephyr
