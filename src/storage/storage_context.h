#pragma once

#include "storage/catalog/catalog_client.h"
#include "storage/deletion/deletion_fence.h"
#include "storage/recording_mode.h"
#include "storage/rpc_endpoint.h"
#include "storage/seal_cache.h"
#include "storage/storage_config.h"
#include "storage/uptime_clock.h"
#include "topology/cell_map.h"

namespace zephyr::storage {

/// Replaces a `retention_age` of 0 with an age that no segment reaches and no sum overflows.
inline StorageConfig resolve_unlimited_retention(StorageConfig config) {
  if (config.retention_age == Duration::zero()) {
    config.retention_age = std::chrono::years(100);
  }
  return config;
}

/// The services that all storage components of a node share.
struct StorageContext {
  StorageContext(const StorageConfig& storage_config, BootId boot_id,
                 const NetworkView& network_view, MessageSender& sender,
                 KeyValueStore& metadata_store, RpcEndpoint::RequestHandler handler, TimePoint now)
      : config(resolve_unlimited_retention(storage_config)),
        view(network_view),
        metadata(metadata_store),
        cells(view.get_topology()),
        peers(view, now),
        uptime(metadata, timers, now),
        rpc(boot_id, view, peers, sender, timers, std::move(handler)),
        catalog(boot_id, view, rpc, timers) {}

  /// Empty for a node that is not in the topology. Valid until the topology changes.
  [[nodiscard]] std::optional<std::string_view> find_region(NodeId node) const {
    const SiteSpec* site = view.get_topology().find_site(node.site);
    if (site == nullptr || node.index >= site->nodes.size()) {
      return std::nullopt;
    }
    return site->region;
  }

  [[nodiscard]] bool is_leaving(NodeId node) const { return view.get_topology().is_leaving(node); }

  /// False if either node is not in the topology.
  [[nodiscard]] bool are_in_different_regions(NodeId first, NodeId second) const {
    const auto first_region = find_region(first);
    const auto second_region = find_region(second);
    return first_region && second_region && *first_region != *second_region;
  }

  /// With copies at both nodes, a segment needs no further one: the nodes are in different regions,
  /// or at different sites if `limit` allows only one region. One of them stays in the topology.
  [[nodiscard]] bool are_independent(const RegionLimit& limit, NodeId first, NodeId second) const {
    if (is_leaving(first) && is_leaving(second)) {
      return false;
    }
    return are_in_different_regions(first, second) ||
           (is_single_region(limit) && has_two_regions() && first.site != second.site &&
            find_region(first) && find_region(second));
  }
  /// For a segment that this node records or stores.
  [[nodiscard]] bool are_independent(const SegmentId& id, NodeId first, NodeId second) const {
    return are_independent(region_limits.get_limit(id), first, second);
  }

  [[nodiscard]] bool may_store(const SegmentId& id, NodeId node) const {
    const RegionLimit& limit = region_limits.get_limit(id);
    return limit.empty() || std::ranges::any_of(limit, [&](const std::string& name) {
             return find_region(node) == name ||
                    find_region(node) == view.get_topology().resolve_region(name);
           });
  }

  /// If false, each segment has one copy and none is acknowledged.
  [[nodiscard]] bool has_two_regions() const {
    return storage::has_two_regions(view.get_topology());
  }

  /// For a shard of two members: the only one that proposes orders, which it also does alone. It is
  /// the registrar, whose side of a partition has the new broadcasts.
  [[nodiscard]] std::optional<NodeId> find_sole_proposer(const StreamName& name) const {
    const HolderSet& members = catalog.get_shard_map().get_members(name);
    if (members.size() != 2) {
      return std::nullopt;
    }
    const NodeId registrar = cells.get_home_cell(name).members.front();
    return members.contains(registrar) ? registrar : *members.begin();
  }

  const StorageConfig config;
  const NetworkView& view;
  KeyValueStore& metadata;
  CellMap cells;
  TimerQueue timers;
  PeerTracker peers;
  UptimeClock uptime;
  RpcEndpoint rpc;
  CatalogClient catalog;
  SealCache seals{metadata};
  DeletionFence deletion_fence{metadata};
  RegionLimitTable region_limits{metadata};
};

}  // namespace zephyr::storage
