#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/router.h"

namespace zephyr {

/// A copy of a router's `NetworkView`, which another thread can own.
class NetworkSnapshot final : public NetworkView {
 public:
  explicit NetworkSnapshot(const Router& router)
      : routes_(std::make_shared<const RouteSnapshot>(router.get_routes())),
        version_(router.get_version()) {
    for (const SiteSpec& site : get_topology().sites) {
      for (const NodeIndex index : get_live_nodes(site.id)) {
        statuses_.emplace(NodeId{site.id, index}, router.find_node_status({site.id, index}));
      }
    }
  }

  /// Path delays change without a new version. Takes those of the sites that both snapshots reach.
  void update_path_delays(const RouteSnapshot& routes) {
    if (std::exchange(graph_version_, routes.get_graph().get_version()) !=
        routes.get_graph().get_version()) {
      path_delays_.clear();
      for (const SiteSpec& site : routes.get_topology().sites) {
        if (const auto delay = routes.find_path_delay(site.id);
            delay && routes_->find_path_delay(site.id)) {
          path_delays_.emplace(site.id, *delay);
        }
      }
    }
  }

  [[nodiscard]] size_t get_size_bytes() const {
    return sizeof(*this) + sizeof(RouteSnapshot) + statuses_.size() * sizeof(NodeStatus);
  }

  [[nodiscard]] NodeId get_local_node() const override { return routes_->get_local_node(); }
  [[nodiscard]] const Topology& get_topology() const override { return routes_->get_topology(); }
  [[nodiscard]] uint64_t get_version() const override { return version_; }
  [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId node) const override {
    const auto status = statuses_.find(node);
    return status == statuses_.end() ? std::nullopt : status->second;
  }
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId site) const override {
    return routes_->get_live_nodes(site);
  }
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId site,
                                                        StreamId stream) const override {
    return routes_->find_stream_owner(site, stream);
  }
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId site) const override {
    const auto delay = path_delays_.find(site);
    return delay == path_delays_.end() ? routes_->find_path_delay(site) : delay->second;
  }
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId first,
                                                             SiteId second) const override {
    return routes_->find_base_link_delay(first, second);
  }

 private:
  std::shared_ptr<const RouteSnapshot> routes_;
  uint64_t version_;
  absl::flat_hash_map<NodeId, std::optional<NodeStatus>> statuses_;
  /// Of the routes that `path_delays_` was taken from.
  std::optional<uint64_t> graph_version_;
  absl::flat_hash_map<SiteId, Duration> path_delays_;
};

}  // namespace zephyr
