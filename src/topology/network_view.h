#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "topology/protocol_version.h"
#include "topology/topology.h"

namespace zephyr {

/// What a node tells every other node about itself, in its site's link-state advertisement.
struct NodeStatus {
  BootId boot_id{};
  /// All of the node's registrars have finished recovery.
  bool is_registrar_recovered = false;
  /// The node's store has free space and a working disk.
  bool is_store_writable = false;
  /// False while the edge is full or draining.
  bool is_accepting_clients = false;
  /// Edge utilization, 0 to 100.
  uint8_t edge_load_percent = 0;
  /// Set by the site, not by the node: it lags, so it is bypassed and gets no new clients.
  bool is_slow = false;
  /// The control thread is saturated, and takes no stream of lower `compute_shed_priority`.
  float shed_level = 0;
  /// The node is about to exit, or `has_other_regions`.
  bool is_draining = false;
  /// Without `is_registrar_recovered`: the `CellMap::get_cell_mask` of each cell in which the
  /// node's registrar has recovered nevertheless.
  uint64_t recovered_cell_mask = 0;
  /// The edge is at its limit of publishers or of connections, so it refuses some new clients.
  bool is_at_publisher_limit = false;
  bool is_at_connection_limit = false;
  /// The node's topology has other regions than the running registrars, so it cannot find the home
  /// cell of a stream.
  bool has_other_regions = false;
  /// See `NetworkView::find_protocol_version`.
  ProtocolVersion protocol_version = ProtocolVersion::current;
  /// The version of the configuration that the node has stored and applied.
  uint64_t configuration_version = 0;
  /// Identifies the topology file of a node that has neither founded nor joined a deployment.
  uint64_t founding_digest = 0;
  /// Since it booted or applied `configuration_version`, the node has always had a segment without
  /// a copy in another region. False in version 1, which follows no removal. At a node that a
  /// change removes: some segment has no such copy at a node that stays.
  bool is_repair_pending = false;
  /// The node's catalog has segments that only absent stores can have.
  bool has_unreachable_segments = false;
  /// `has_unreachable_segments` does not reflect the last arrival or departure of a node yet.
  bool is_counting_segments = false;
  /// A catalog shard, an event log or the revocation list lacks records that reachable nodes have.
  bool is_catalog_catching_up = false;
  /// The node has just applied `zephyr recover`, so the catalog shards and event logs of its cells
  /// recover from a majority of their members.
  bool has_declared_loss = false;
  /// The `CellMap::get_cell_mask` of each cell in which a catalog shard of the node does not vote.
  uint64_t unrecovered_catalog_mask = 0;
  /// Such a shard has not kept its disk, so its counts of segments prove nothing.
  bool lacks_catalog_records = false;
  /// The node has been `NetworkView::is_delayed` within the last seconds.
  bool is_delayed = false;

  /// The site's other nodes take over the node's streams and transit.
  [[nodiscard]] bool is_bypassed() const { return is_slow || is_draining; }

  bool operator==(const NodeStatus&) const = default;
};

/// A link that is up in both directions; see `NetworkView::find_base_link_delay`.
struct WorkingLink {
  SiteId first{};
  SiteId second{};
  Duration base_delay{};
};

/// One node's current knowledge of the overlay. It may be stale: use it for liveness and for
/// speed, never for safety.
class NetworkView {
 public:
  virtual ~NetworkView() = default;

  [[nodiscard]] virtual NodeId get_local_node() const = 0;
  [[nodiscard]] virtual const Topology& get_topology() const = 0;
  /// `get_topology` for any thread and beyond a change. Equal pointers imply equal topologies.
  [[nodiscard]] virtual std::shared_ptr<const Topology> share_topology() const {
    return std::make_shared<const Topology>(get_topology());
  }

  /// Rises when the topology, reachability, a link's up/down state or base delay, a site's live
  /// nodes, or a `NodeStatus` field other than the load and the shed level changes.
  [[nodiscard]] virtual uint64_t get_version() const = 0;
  /// Rises with `get_version`, except for changes of links that leave the same sites reachable.
  [[nodiscard]] virtual uint64_t get_membership_version() const { return get_version(); }

  /// Empty unless the node is alive and its site is reachable.
  [[nodiscard]] virtual std::optional<NodeStatus> find_node_status(NodeId node) const = 0;

  /// As `find_node_status`, but also for a node that the local topology lacks, which a message
  /// reaches through the other nodes of its site.
  [[nodiscard]] virtual std::optional<NodeStatus> find_advertised_status(NodeId node) const {
    return find_node_status(node);
  }

  /// The version of `node`'s current boot; empty unless the node is alive and its site is
  /// reachable. Release 0.3.1 removes the versions from the advertisements that it writes or
  /// forwards, so a node that is known only through such relays counts as `release_0_3_1`. The
  /// result is never too high, and never falls during one boot of `node`.
  [[nodiscard]] std::optional<ProtocolVersion> find_protocol_version(NodeId node) const {
    if (node == get_local_node()) {
      return ProtocolVersion::current;
    }
    return find_advertised_status(node).transform(
        [](const NodeStatus& status) { return status.protocol_version; });
  }
  /// `node` is alive and understands the messages of `version`.
  [[nodiscard]] bool supports_protocol_version(NodeId node, ProtocolVersion version) const {
    return find_protocol_version(node) >= version;
  }

  /// The local node's site has excluded it, so the network takes it for dead.
  [[nodiscard]] virtual bool is_excluded() const { return false; }
  /// A fault makes the local node's frames late, and other nodes do not have it.
  [[nodiscard]] virtual bool is_delayed() const { return false; }
  /// The directory uses `node` only for lack of another: it advertises `NodeStatus::is_delayed`,
  /// and every live node can read that, so that all choose the same roots and trees.
  [[nodiscard]] virtual bool is_avoided_by_directory(NodeId /*node*/) const { return false; }

  /// Ascending; empty for an unreachable site. Valid until the version changes.
  [[nodiscard]] virtual std::span<const NodeIndex> get_live_nodes(SiteId site) const = 0;

  /// The live node that handles `stream` in `site`.
  [[nodiscard]] virtual std::optional<NodeId> find_stream_owner(SiteId site,
                                                                StreamId stream) const = 0;

  /// One-way delay of the best path from the local site; empty if `site` is unreachable.
  [[nodiscard]] virtual std::optional<Duration> find_path_delay(SiteId site) const = 0;

  /// The symmetric, rarely changing propagation delay of a link that is up in both directions.
  /// Nodes that hold the same advertisements get the same value.
  [[nodiscard]] virtual std::optional<Duration> find_base_link_delay(SiteId first,
                                                                     SiteId second) const = 0;

  /// A view with advertisements also lists the links that its own topology lacks, so that nodes
  /// agree on the result while their topology files differ.
  [[nodiscard]] virtual std::vector<WorkingLink> list_working_links() const {
    std::vector<WorkingLink> links;
    for (const LinkSpec& link : get_topology().links) {
      if (const std::optional<Duration> delay = find_base_link_delay(link.first, link.second)) {
        links.push_back({link.first, link.second, *delay});
      }
    }
    return links;
  }
};

}  // namespace zephyr
