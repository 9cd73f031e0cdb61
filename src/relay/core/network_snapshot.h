#pragma once

#include "routing/router.h"

namespace zephyr {

/// A copy of a router's `NetworkView`, which another thread can own.
class NetworkSnapshot final : public NetworkView {
 public:
  explicit NetworkSnapshot(const Router& router)
      : routes_(std::make_shared<const RouteSnapshot>(router.get_routes())) {
    for (const SiteId site : routes_->get_graph().get_reachable_sites()) {
      first_statuses_[std::to_underlying(site)] = statuses_.size();
      for (const NodeIndex index : get_live_nodes(site)) {
        statuses_.push_back(router.find_node_status({site, index}).value_or(NodeStatus{}));
      }
    }
  }

  /// Path delays change without a new version. Takes those of the sites that both snapshots reach.
  void update_path_delays(const RouteSnapshot& routes) {
    if (std::exchange(graph_version_, routes.get_graph().get_version()) !=
        routes.get_graph().get_version()) {
      path_delays_.assign(max_site_count + 1, std::nullopt);
      for (const SiteId site : routes_->get_graph().get_reachable_sites()) {
        path_delays_[std::to_underlying(site)] = routes.find_path_delay(site);
      }
    }
  }

  [[nodiscard]] size_t get_size_bytes() const {
    return sizeof(*this) + sizeof(RouteSnapshot) + statuses_.size() * sizeof(NodeStatus) +
           first_statuses_.size() * sizeof(uint16_t);
  }

  [[nodiscard]] NodeId get_local_node() const override { return routes_->get_local_node(); }
  [[nodiscard]] const Topology& get_topology() const override { return routes_->get_topology(); }
  [[nodiscard]] std::shared_ptr<const Topology> share_topology() const override {
    return routes_->share_topology();
  }
  [[nodiscard]] uint64_t get_version() const override { return routes_->get_version(); }
  [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId node) const override {
    const std::span<const NodeIndex> nodes = routes_->get_live_nodes(node.site);
    const auto index = std::ranges::lower_bound(nodes, node.index);
    if (index == nodes.end() || *index != node.index) {
      return std::nullopt;
    }
    return statuses_[first_statuses_[std::to_underlying(node.site)] + (index - nodes.begin())];
  }
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId site) const override {
    return routes_->get_live_nodes(site);
  }
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId site,
                                                        StreamId stream) const override {
    return routes_->find_stream_owner(site, stream);
  }
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId site) const override {
    return graph_version_ && path_delays_[std::to_underlying(site)]
               ? path_delays_[std::to_underlying(site)]
               : routes_->find_path_delay(site);
  }
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId first,
                                                             SiteId second) const override {
    return routes_->find_base_link_delay(first, second);
  }

 private:
  std::shared_ptr<const RouteSnapshot> routes_;
  /// Of the live nodes, ascending.
  std::vector<NodeStatus> statuses_;
  /// By site id: the index of its first live node in `statuses_`.
  std::vector<uint16_t> first_statuses_ = std::vector<uint16_t>(max_site_count + 1);
  /// Of the routes that `path_delays_` was taken from.
  std::optional<uint64_t> graph_version_;
  /// By site id.
  std::vector<std::optional<Duration>> path_delays_;
};

}  // namespace zephyr
