#include "routing/router.h"

#include <algorithm>
#include <cassert>

#include "routing/keyframe_pacer.h"
#include "routing/link_state_view.h"
#include "routing/site_advertiser.h"
#include "routing/stream_placer.h"

namespace zephyr {

struct Router::Components {
  Components(const NetworkView& view, RouterConfig router_config, NodeId node, BootId boot_id,
             uint64_t seed, MessageSender& sender, TimePoint now)
      : config(router_config),
        local_node(node),
        database(config, node, sender,
                 now + from_seconds(to_unit_interval(seed) * to_seconds(config.digest_interval))),
        link_state(config, database),
        routes(config, node),
        advertiser(config, node, boot_id, sender, database, graph, now),
        placer(config, graph, view, seed),
        keyframe_pacer(graph),
        detours(graph) {}

  /// A change of the local site's nodes or links does not wait for the budget of `link_state`,
  /// because the site's nodes must agree on the owners of streams.
  void apply_change(DatabaseChange change, bool is_local, TimePoint now) {
    link_state.record_change(change);
    needs_full_update |=
        std::exchange(is_excluded, advertiser.is_excluded()) != advertiser.is_excluded();
    needs_full_update |=
        std::exchange(is_delayed, advertiser.is_delayed()) != advertiser.is_delayed();
    if (needs_full_update || (is_local && change >= DatabaseChange::status)) {
      link_state.record_change(DatabaseChange::structure);
    } else if (now < link_state.get_update_time()) {
      return;
    }
    ViewChange view_change = link_state.update_advertisements(now);
    if (std::exchange(needs_full_update, false) || is_excluded) {
      view_change.sites = view_change.membership_sites = get_all_sites();
    }
    if (!is_excluded) {
      routes.apply_advertisements(link_state.get_advertisements(), view_change, now);
      return;
    }
    // The network takes an excluded node for dead, so its own view is that of an isolated one.
    AdvertisementMap isolated;
    isolated.get_or_insert(local_node.site).nodes[local_node.index] = advertiser.get_local_status();
    routes.apply_advertisements(isolated, view_change, now);
  }

  RouterConfig config;
  NodeId local_node;
  LinkStateDatabase database;
  LinkStateView link_state;
  RouteSnapshot routes;
  const NetworkGraph& graph = routes.get_graph();
  SiteAdvertiser advertiser;
  StreamPlacer placer;
  KeyframePacer keyframe_pacer;
  DetourPlanner detours;
  /// As applied to `routes`.
  bool is_excluded = false;
  bool is_delayed = false;
  /// `routes` depends on more than the changed advertisements.
  bool needs_full_update = false;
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
  const RouteSnapshot previous_routes = self.routes;
  self.routes.set_topology(std::move(topology));
  for (const NodeId peer : previous_routes.get_monitored_peers()) {
    if (!self.routes.is_monitored(peer)) {
      self.database.handle_peer_state(peer, false, now);
    }
  }
  self.advertiser.set_topology(get_topology(), now);
  self.link_state.set_topology(get_topology());
  self.needs_full_update = true;
  self.apply_change(DatabaseChange::structure, /*is_local=*/true, now);
}

void Router::set_local_status(const NodeStatus& status, TimePoint now) {
  components_->advertiser.set_local_status(status, now);
}

void Router::set_local_health(NodeHealth health) {
  components_->advertiser.set_local_health(health);
  components_->database.set_shortage(health.shortage);
  components_->link_state.set_shortage(health.shortage);
}

void Router::record_traffic(const TrafficSample& sample, TimePoint now) {
  components_->advertiser.get_traffic_meter().add_sample(sample, now);
}

const PriorityHistogram& Router::get_node_histogram() const {
  return components_->advertiser.get_traffic_meter().get_node_histogram();
}

const RouteSnapshot& Router::get_routes() const {
  return components_->routes;
}

void Router::handle_channel_report(NodeId peer, const ChannelReport& report, TimePoint now) {
  Components& self = *components_;
  const bool is_monitored = self.routes.is_monitored(peer);
  if (is_monitored) {
    self.database.handle_peer_state(peer, report.is_up, now);
  } else if (peer.site != self.local_node.site) {
    self.database.handle_unmonitored_peer_state(peer, report.is_up, now);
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
  if (get_local_stamp().boot_id != previous_stamp.boot_id ||
      (change >= DatabaseChange::status && self.advertiser.find_advertiser() == std::nullopt)) {
    self.advertiser.schedule_update(now);
  }
  self.apply_change(change, /*is_local=*/get_local_stamp() != previous_stamp, now);
}

void Router::advance_time(TimePoint now) {
  Components& self = *components_;
  if (now >= self.advertiser.get_next_wakeup()) {
    self.advertiser.set_local_histogram(self.placer.update_priority_histogram(now));
  }
  self.apply_change(self.advertiser.advance_time(now), /*is_local=*/true, now);
  self.routes.set_advertiser(self.advertiser.find_advertiser());
  if (self.advertiser.get_gateways() != self.routes.get_gateways()) {
    self.routes.set_gateways(self.advertiser.get_gateways());
    self.database.set_gateways(self.advertiser.get_gateways(), now);
  }
  self.database.advance_time(now);
}

TimePoint Router::get_next_wakeup() const {
  return std::min({components_->advertiser.get_next_wakeup(),
                   components_->database.get_next_wakeup(),
                   components_->link_state.get_update_time()});
}

bool Router::place_frame(Placement& placement, const StreamDemand& demand, size_t frame_bytes,
                         TimePoint now) {
  return components_->placer.place_frame(placement, demand, frame_bytes, now);
}

bool Router::try_admit_keyframe(const Placement& placement, TimePoint now) {
  return components_->keyframe_pacer.try_admit_keyframe(
      placement.tree, StreamPlacer::get_rate_bps(placement.state), now);
}

DetourPlanner& Router::get_planner() {
  return components_->detours;
}

std::optional<double> Router::find_degraded_capacity_bps(SiteId neighbor) const {
  return components_->advertiser.find_degraded_capacity_bps(neighbor);
}

bool Router::is_link_shedding(SiteId neighbor) const {
  const GraphEdge* const edge =
      components_->graph.find_edge(components_->local_node.site, neighbor);
  return edge != nullptr && edge->state.shed_level > 0;
}

bool Router::has_faster_gateway(SiteId neighbor) const {
  return components_->advertiser.has_faster_gateway(neighbor);
}

ShareLimits Router::get_channel_limits(NodeId peer) const {
  return components_->advertiser.get_channel_limits(peer);
}

RoutingSnapshot Router::take_snapshot() const {
  const NetworkGraph& graph = components_->graph;
  RoutingSnapshot snapshot{.stream_count_by_path_changes =
                               components_->placer.get_path_change_histogram()};
  for (const GraphEdge& edge : graph.get_edges()) {
    const bool is_target_reachable = graph.get_reachable_sites().contains(edge.to);
    if (!graph.get_reachable_sites().contains(edge.from)) {
      snapshot.links.push_back({.from = edge.from, .to = edge.to, .is_known = is_target_reachable});
      continue;
    }
    snapshot.links.push_back({.from = edge.from,
                              .to = edge.to,
                              .is_known = true,
                              .is_up = edge.is_usable,
                              .is_withheld = edge.state.is_withheld && is_target_reachable,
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
  self.link_state.collect_metrics(sink);
  self.advertiser.collect_metrics(sink);
  self.placer.collect_metrics(sink);
  sink.add_gauge("routing_reachable_sites", "Sites with a path from this one, itself included.",
                 self.graph.get_reachable_sites().size());
  for (const GraphEdge& edge : self.graph.get_edges()) {
    if (edge.from != self.local_node.site) {
      continue;
    }
    const MetricLabels labels{{"neighbor", get_topology().find_site(edge.to)->name}};
    const bool is_withheld =
        edge.state.is_withheld && self.graph.get_reachable_sites().contains(edge.to);
    sink.add_gauge("routing_link_up", "1 if both ends advertise the link as up.",
                   edge.is_usable ? 1 : 0, labels);
    sink.add_gauge("routing_link_withheld", "1 while flap damping withholds the link.",
                   is_withheld ? 1 : 0, labels);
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
  return get_routes().get_topology();
}

uint64_t Router::get_version() const {
  return get_routes().get_version();
}

std::shared_ptr<const Topology> Router::share_topology() const {
  return get_routes().share_topology();
}

uint64_t Router::get_membership_version() const {
  return get_routes().get_membership_version();
}

std::optional<NodeStatus> Router::find_node_status(NodeId node) const {
  if (!std::ranges::binary_search(get_live_nodes(node.site), node.index)) {
    return std::nullopt;
  }
  const Advertisement* advertisement = components_->link_state.find_advertisement(node.site);
  return advertisement != nullptr && !components_->is_excluded
             ? advertisement->nodes.at(node.index)
             : components_->advertiser.get_local_status();
}

std::optional<NodeStatus> Router::find_advertised_status(NodeId node) const {
  const std::optional<NodeStatus> status = find_node_status(node);
  const Advertisement* advertisement = components_->link_state.find_advertisement(node.site);
  if (status || get_live_nodes(node.site).empty() || advertisement == nullptr ||
      !advertisement->nodes.contains(node.index) || get_topology().find_node(node) != nullptr) {
    return status;
  }
  return advertisement->nodes.at(node.index);
}

bool Router::is_excluded() const {
  return components_->is_excluded;
}

bool Router::is_delayed() const {
  return components_->is_delayed;
}

bool Router::is_avoided_by_directory(NodeId node) const {
  return get_routes().is_avoided_by_directory(node);
}

std::span<const NodeIndex> Router::get_live_nodes(SiteId site) const {
  return get_routes().get_live_nodes(site);
}

std::optional<NodeId> Router::find_stream_owner(SiteId site, StreamId stream) const {
  return get_routes().find_stream_owner(site, stream);
}

std::optional<Duration> Router::find_path_delay(SiteId site) const {
  return get_routes().find_path_delay(site);
}

std::optional<Duration> Router::find_base_link_delay(SiteId first, SiteId second) const {
  return get_routes().find_base_link_delay(first, second);
}

std::vector<WorkingLink> Router::list_working_links() const {
  return collect_working_links(components_->link_state.get_advertisements());
}

}  // namespace zephyr
