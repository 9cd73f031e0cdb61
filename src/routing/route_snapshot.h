#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "routing/network_graph.h"
#include "site/site_membership.h"
#include "topology/topology.h"

namespace zephyr {

/// A site loses no frame if up to this many of its nodes fail together.
inline constexpr size_t max_successor_count = 3;
using Successors = absl::InlinedVector<NodeIndex, max_successor_count>;

/// What forwarding needs to know of the overlay. The router updates its own instance, and shards
/// read immutable copies, which share the parts that change rarely.
class RouteSnapshot {
 public:
  RouteSnapshot(const RouterConfig& config, NodeId local_node);

  /// Follow it with a structural `apply_advertisements`.
  void set_topology(Topology topology);
  /// After `set_topology`, `change` must include all sites.
  void apply_advertisements(const AdvertisementMap& advertisements, const ViewChange& change,
                            TimePoint now);
  void set_advertiser(std::optional<NodeIndex> advertiser) { advertiser_ = advertiser; }
  void set_gateways(GatewayMap gateways) {
    gateways_ = std::make_shared<const GatewayMap>(std::move(gateways));
  }

  /// See the functions of `NetworkView`.
  [[nodiscard]] NodeId get_local_node() const { return local_node_; }
  [[nodiscard]] const Topology& get_topology() const { return configuration_->topology; }
  [[nodiscard]] std::shared_ptr<const Topology> share_topology() const {
    return {configuration_, &configuration_->topology};
  }
  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] uint64_t get_membership_version() const { return membership_version_; }
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId site) const {
    return get_site(site).live_nodes;
  }
  [[nodiscard]] bool is_node_live(NodeId node) const {
    return std::ranges::binary_search(get_live_nodes(node.site), node.index);
  }
  /// The live nodes of the local site, with those that the local topology lacks. Packets reach the
  /// latter through another node.
  [[nodiscard]] std::span<const NodeIndex> get_site_members() const {
    return get_site(local_node_.site).member_nodes;
  }
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId site, StreamId stream) const;
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId site) const;
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId first, SiteId second) const;

  [[nodiscard]] const NetworkGraph& get_graph() const { return graph_; }
  /// The current one-way delay of a link, or the last known one while it is down. Constant time.
  [[nodiscard]] std::optional<Duration> find_link_delay(SiteId from, SiteId to) const;
  /// The advertised load of the network's busiest link.
  [[nodiscard]] double get_max_link_load_bps() const { return graph_.get_max_link_load_bps(); }

  /// The nodes to which this one keeps probed channels, ascending: the rest of the site and a few
  /// nodes of each linked site. The relation is symmetric and changes only with the topology.
  [[nodiscard]] std::span<const NodeId> get_monitored_peers() const {
    return configuration_->monitored_peers;
  }
  [[nodiscard]] bool is_monitored(NodeId node) const;
  /// The topology allows a channel to `node`.
  [[nodiscard]] bool is_neighbor(NodeId node) const;

  /// The node that advertises the local site, and has a channel to each of its live nodes. Empty
  /// until this node has joined the site, and while the role changes hands.
  [[nodiscard]] std::optional<NodeIndex> find_advertiser() const { return advertiser_; }
  /// Copies of the snapshot share the map until `set_gateways`.
  [[nodiscard]] const GatewayMap& get_gateways() const { return *gateways_; }
  /// The members of the local site that are not bypassed.
  [[nodiscard]] std::span<const NodeIndex> get_site_owners() const {
    return get_site(local_node_.site).owner_nodes;
  }
  /// The next owners of `stream` in the local site if the node `index` were gone, in order.
  [[nodiscard]] Successors list_successors(NodeIndex index, StreamId stream) const;
  /// The stream's owner in the local site has just failed or been bypassed, so the receivers may
  /// not yet have moved to its successor.
  [[nodiscard]] bool is_owner_failing_over(StreamId stream, TimePoint now) const;
  /// `NodeStatus::is_bypassed`, in constant time.
  [[nodiscard]] bool is_node_bypassed(NodeId node) const {
    return node.index < max_nodes_per_site && get_site(node.site).bypassed_nodes[node.index];
  }
  /// See `NetworkView`; in constant time.
  [[nodiscard]] bool is_avoided_by_directory(NodeId node) const {
    return !has_older_release_ && node.index < max_nodes_per_site &&
           get_site(node.site).delayed_nodes[node.index];
  }

 private:
  struct Configuration {
    Topology topology;
    std::vector<NodeId> monitored_peers;
  };

  using NodeList = absl::InlinedVector<NodeIndex, 16>;

  struct SiteNodes {
    /// Before the local site has an advertisement, it holds the local node alone.
    NodeList live_nodes;
    /// The same, but see `get_site_members` for the local site.
    NodeList member_nodes;
    /// The members that are not bypassed, and those that are.
    NodeList owner_nodes;
    NodeSet bypassed_nodes;
    /// See `NodeStatus::is_delayed`.
    NodeSet delayed_nodes;
    uint32_t configured_node_count = 0;
    /// A live node cannot read `NodeStatus::is_delayed`.
    bool has_older_release = false;
  };
  /// By site id.
  using SiteTable = std::array<SiteNodes, max_site_count + 1>;

  [[nodiscard]] const SiteNodes& get_site(SiteId site) const {
    return (*sites_)[std::to_underlying(site)];
  }
  [[nodiscard]] SiteNodes collect_site_nodes(const SiteSpec& site,
                                             const AdvertisementMap& advertisements) const;

  NodeId local_node_;
  uint64_t version_ = 0;
  uint64_t membership_version_ = 0;
  std::shared_ptr<const Configuration> configuration_ = std::make_shared<Configuration>();
  std::shared_ptr<const SiteTable> sites_ = std::make_shared<SiteTable>();
  /// Of any site.
  bool has_older_release_ = false;
  NetworkGraph graph_;
  std::optional<NodeIndex> advertiser_;
  std::shared_ptr<const GatewayMap> gateways_ = std::make_shared<GatewayMap>();
  /// Of the local site.
  NodeList owners_before_failure_;
  TimePoint owner_failover_end_ = TimePoint::min();
};

}  // namespace zephyr
