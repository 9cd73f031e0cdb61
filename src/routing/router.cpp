#include "routing/router.h"

#include <algorithm>
#include <array>
#include <cassert>

#include "routing/detour_planner.h"
#include "routing/keyframe_pacer.h"
#include "routing/site_advertiser.h"
#include "routing/stream_placer.h"
#include "site/ownership.h"

namespace zephyr {
namespace {

/// Within this time a site's nodes have reported their watches to a new owner.
constexpr Duration owner_failover_time = 50ms;

}  // namespace

struct Router::Components {
  Components(const NetworkView& view, RouterConfig router_config, NodeId node, BootId boot_id,
             uint64_t seed, MessageSender& sender, TimePoint now)
      : config(router_config),
        local_node(node),
        database(config, node, sender,
                 now + from_seconds(to_unit_interval(seed) * to_seconds(config.digest_interval))),
        advertiser(config, node, boot_id, sender, database, now),
        graph(config, node.site),
        placer(config, graph, view, seed),
        keyframe_pacer(graph),
        detours(graph) {}

  void apply_change(DatabaseChange change, TimePoint now) {
    if (change == DatabaseChange::none) {
      return;
    }
    graph.apply_advertisements(database.get_advertisements(), now);
    if (change == DatabaseChange::structure) {
      const size_t local_site = std::to_underlying(local_node.site);
      std::vector<NodeIndex> owners = owner_nodes[local_site];
      rebuild_live_nodes();
      if (!std::ranges::includes(owner_nodes[local_site], owners)) {
        owners_before_failure = std::move(owners);
        owner_failover_end = now + owner_failover_time;
      }
      ++view_version;
    }
  }

  void rebuild_live_nodes() {
    std::ranges::for_each(live_nodes, &std::vector<NodeIndex>::clear);
    std::ranges::for_each(owner_nodes, &std::vector<NodeIndex>::clear);
    bypassed_nodes.fill({});
    for (const SiteSpec& site : topology.sites) {
      std::vector<NodeIndex>& nodes = live_nodes[std::to_underlying(site.id)];
      NodeSet& bypassed = bypassed_nodes[std::to_underlying(site.id)];
      const Advertisement* advertisement = database.find_advertisement(site.id);
      if (advertisement != nullptr && graph.get_reachable_sites().contains(site.id)) {
        configured_node_counts[std::to_underlying(site.id)] = advertisement->configured_node_count;
        for (const auto& [index, status] : advertisement->nodes) {
          if (index < site.nodes.size()) {
            nodes.push_back(index);
            bypassed[index] = status.is_bypassed();
          }
        }
      } else if (site.id == local_node.site) {
        nodes.push_back(local_node.index);
      }
      if (bypassed.count() == nodes.size()) {
        bypassed.reset();
      }
      std::ranges::copy_if(nodes, std::back_inserter(owner_nodes[std::to_underlying(site.id)]),
                           [&](NodeIndex index) { return !bypassed[index]; });
    }
  }

  RouterConfig config;
  NodeId local_node;
  Topology topology;
  std::vector<NodeId> monitored_peers;
  LinkStateDatabase database;
  SiteAdvertiser advertiser;
  NetworkGraph graph;
  StreamPlacer placer;
  KeyframePacer keyframe_pacer;
  DetourPlanner detours;
  uint64_t view_version = 0;
  /// By site id. Before the local site has an advertisement, it holds the local node alone.
  std::array<std::vector<NodeIndex>, max_site_count + 1> live_nodes;
  /// The live nodes that are not bypassed, and those that are.
  std::array<std::vector<NodeIndex>, max_site_count + 1> owner_nodes;
  std::array<NodeSet, max_site_count + 1> bypassed_nodes;
  /// Of the local site.
  std::vector<NodeIndex> owners_before_failure;
  TimePoint owner_failover_end = TimePoint::min();
  std::array<uint32_t, max_site_count + 1> configured_node_counts{};
};

Router::Router(RouterConfig config, Topology topology, NodeId local_node, BootId boot_id,
               uint64_t seed, MessageSender& sender, TimePoint now)
    : components_(
          std::make_unique<Components>(*this, config, local_node, boot_id, seed, sender, now)) {
  set_topology(std::move(topology), now);
}

Router::~Router() = default;

void Router::set_topology(Topology topology, TimePoint now) {
  Components& self = *components_;
  assert(topology.find_node(self.local_node) != nullptr);
  std::vector<NodeId> peers = select_monitored_peers(topology, self.local_node);
  for (const NodeId peer : self.monitored_peers) {
    if (!std::ranges::binary_search(peers, peer)) {
      self.database.handle_peer_state(peer, false, now);
    }
  }
  self.monitored_peers = std::move(peers);
  self.topology = std::move(topology);
  self.advertiser.set_topology(self.topology, now);
  self.graph.set_topology(self.topology);
  self.apply_change(DatabaseChange::structure, now);
}

void Router::set_local_status(const NodeStatus& status, TimePoint now) {
  components_->advertiser.set_local_status(status, now);
}

void Router::set_local_health(NodeHealth health) {
  components_->advertiser.set_local_health(health);
}

std::optional<NodeIndex> Router::find_advertiser() const {
  return components_->advertiser.find_advertiser();
}

bool Router::is_owner_failing_over(StreamId stream, TimePoint now) const {
  const Components& self = *components_;
  if (now >= self.owner_failover_end) {
    return false;
  }
  const SiteId site = self.local_node.site;
  const std::optional<NodeIndex> owner = select_owner(
      self.owners_before_failure, self.configured_node_counts[std::to_underlying(site)], stream);
  return owner && !std::ranges::binary_search(self.owner_nodes[std::to_underlying(site)], *owner);
}

bool Router::is_node_bypassed(NodeId node) const {
  return node.index < max_nodes_per_site &&
         components_->bypassed_nodes[std::to_underlying(node.site)][node.index];
}

std::span<const NodeId> Router::get_monitored_peers() const {
  return components_->monitored_peers;
}

void Router::handle_channel_report(NodeId peer, const ChannelReport& report, TimePoint now) {
  Components& self = *components_;
  const bool is_monitored = std::ranges::binary_search(self.monitored_peers, peer);
  if (is_monitored) {
    self.database.handle_peer_state(peer, report.is_up, now);
  }
  if (is_monitored || peer.site != self.local_node.site) {
    self.advertiser.handle_channel_report(peer, report, now);
  }
}

void Router::handle_message(NodeId source, Service service, ByteSpan payload, TimePoint now) {
  Components& self = *components_;
  if (service == Service::site) {
    if (source.site == self.local_node.site) {
      self.advertiser.handle_site_message(source.index, payload, now);
    }
    return;
  }
  assert(service == Service::link_state);
  const auto get_local_stamp = [&] {
    const Advertisement* advertisement = self.database.find_advertisement(self.local_node.site);
    return advertisement != nullptr ? advertisement->stamp : AdvertisementStamp{};
  };
  const AdvertisementStamp previous_stamp = get_local_stamp();
  const DatabaseChange change = self.database.handle_message(source, payload, now);
  if (get_local_stamp().boot_id != previous_stamp.boot_id) {
    self.advertiser.schedule_update(now);
  }
  self.apply_change(change, now);
}

void Router::advance_time(TimePoint now) {
  Components& self = *components_;
  self.apply_change(self.advertiser.advance_time(now), now);
  self.database.advance_time(now);
}

TimePoint Router::get_next_wakeup() const {
  return std::min(components_->advertiser.get_next_wakeup(),
                  components_->database.get_next_wakeup());
}

bool Router::place_frame(Placement& placement, const StreamDemand& demand, size_t frame_bytes,
                         TimePoint now) {
  return components_->placer.place_frame(placement, demand, frame_bytes, now);
}

bool Router::try_admit_keyframe(const Placement& placement, TimePoint now) {
  return components_->keyframe_pacer.try_admit_keyframe(
      placement.tree, StreamPlacer::get_rate_bps(placement.state), now);
}

RouteSpan Router::find_detour(const SiteSet& destinations,
                              std::span<const DirectedLink> excluded_links, uint64_t flow_hash,
                              Duration time_left) {
  return components_->detours.find_detour(destinations, excluded_links, flow_hash, time_left);
}

bool Router::has_detour_capacity(SiteId neighbor) {
  return components_->detours.has_detour_capacity(neighbor);
}

RouteSpan Router::find_path(SiteId destination, size_t path_index) {
  return components_->detours.find_path(destination, path_index);
}

std::optional<Duration> Router::find_link_delay(SiteId from, SiteId to) const {
  const GraphEdge* edge = components_->graph.find_edge(from, to);
  return edge != nullptr && edge->state.delay > Duration{} ? std::optional(edge->state.delay)
                                                           : std::nullopt;
}

double Router::get_advertised_capacity_bps(SiteId neighbor) const {
  const GraphEdge* edge = components_->graph.find_edge(components_->local_node.site, neighbor);
  return edge != nullptr ? edge->state.capacity_bps : 0;
}

double Router::get_channel_capacity_bps(NodeId peer) const {
  return components_->advertiser.get_channel_capacity_bps(peer);
}

double Router::get_max_link_load_bps() const {
  float load_bps = 0;
  for (const GraphEdge& edge : components_->graph.get_edges()) {
    load_bps = std::max(load_bps, edge.state.load_bps);
  }
  return load_bps;
}

uint64_t Router::get_graph_version() const {
  return components_->graph.get_version();
}

RoutingSnapshot Router::take_snapshot() const {
  const NetworkGraph& graph = components_->graph;
  RoutingSnapshot snapshot{.stream_count_by_path_changes =
                               components_->placer.get_path_change_histogram()};
  for (const GraphEdge& edge : graph.get_edges()) {
    snapshot.links.push_back({.from = edge.from,
                              .to = edge.to,
                              .is_up = edge.is_usable,
                              .is_withheld = edge.state.is_withheld,
                              .is_lossy = edge.state.is_lossy,
                              .is_shedding = edge.state.shed_level > 0,
                              .delay = edge.state.delay,
                              .jitter = edge.state.jitter,
                              .cost = edge.cost,
                              .loss_ratio = edge.state.loss_ratio,
                              .load_bps = edge.state.load_bps,
                              .capacity_bps = edge.state.capacity_bps});
  }
  for (const SiteId site : graph.get_reachable_sites()) {
    const SitePath path = graph.get_best_paths(site).get_path(site);
    snapshot.best_paths[site].assign(path.begin(), path.end());
  }
  return snapshot;
}

void Router::collect_metrics(MetricsSink& sink) const {
  const Components& self = *components_;
  self.database.collect_metrics(sink);
  self.advertiser.collect_metrics(sink);
  self.placer.collect_metrics(sink);
  sink.add_gauge("routing_reachable_sites", "Sites with a path from this one, itself included.",
                 self.graph.get_reachable_sites().size());
  for (const GraphEdge& edge : self.graph.get_edges()) {
    if (edge.from != self.local_node.site) {
      continue;
    }
    const MetricLabels labels{{"neighbor", self.topology.find_site(edge.to)->name}};
    sink.add_gauge("routing_link_up", "1 if both ends advertise the link as up.",
                   edge.is_usable ? 1 : 0, labels);
    sink.add_gauge("routing_link_withheld", "1 while flap damping withholds the link.",
                   edge.state.is_withheld ? 1 : 0, labels);
    sink.add_gauge("routing_link_utilization_ratio", "The site's advertised load over capacity.",
                   edge.get_utilization(), labels);
    sink.add_gauge("routing_link_shed_level", "Binary logarithm of the audience that is shed.",
                   edge.state.shed_level, labels);
  }
}

NodeId Router::get_local_node() const {
  return components_->local_node;
}

const Topology& Router::get_topology() const {
  return components_->topology;
}

uint64_t Router::get_version() const {
  return components_->view_version;
}

std::optional<NodeStatus> Router::find_node_status(NodeId node) const {
  if (!std::ranges::binary_search(get_live_nodes(node.site), node.index)) {
    return std::nullopt;
  }
  const Advertisement* advertisement = components_->database.find_advertisement(node.site);
  return advertisement != nullptr ? advertisement->nodes.at(node.index)
                                  : components_->advertiser.get_local_status();
}

std::span<const NodeIndex> Router::get_live_nodes(SiteId site) const {
  return components_->live_nodes[std::to_underlying(site)];
}

std::optional<NodeId> Router::find_stream_owner(SiteId site, StreamId stream) const {
  const std::optional<NodeIndex> owner =
      select_owner(components_->owner_nodes[std::to_underlying(site)],
                   components_->configured_node_counts[std::to_underlying(site)], stream);
  return owner ? std::optional(NodeId{site, *owner}) : std::nullopt;
}

std::optional<Duration> Router::find_path_delay(SiteId site) const {
  const NetworkGraph& graph = components_->graph;
  return graph.get_reachable_sites().contains(site)
             ? std::optional(graph.get_best_paths(site).get_vertex(site).delay)
             : std::nullopt;
}

std::optional<Duration> Router::find_base_link_delay(SiteId first, SiteId second) const {
  const NetworkGraph& graph = components_->graph;
  const GraphEdge* edge = graph.find_edge(first, second);
  if (edge == nullptr || !edge->is_usable) {
    return std::nullopt;
  }
  return (edge->state.base_delay + graph.find_edge(second, first)->state.base_delay) / 2;
}

}  // namespace zephyr
