#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/ids.h"

namespace zephyr {

/// Addresses have the form `host:port`. The client addresses are the ones that clients are told.
struct NodeSpec {
  std::string backbone_address;
  std::string native_address;
  std::string rtmp_url;
  std::string http_url;

  bool operator==(const NodeSpec&) const = default;
};

struct SiteSpec {
  SiteId id{};
  std::string name;
  std::string region;
  double latitude = 0;
  double longitude = 0;
  /// Indexed by `NodeIndex`.
  std::vector<NodeSpec> nodes;
  /// The site takes no new clients, and routes avoid it.
  bool is_drained = false;
  /// Only during a change: replaces `get_default_catalog_width` unless it is 0.
  NodeIndex catalog_width = 0;
  /// Only during a change, unless 0: a shard of three members also has its node of this width.
  NodeIndex next_catalog_width = 0;
  /// Only during a change: the site is added to two, whose catalog shards do not widen to it yet.
  bool is_outside_catalog = false;

  [[nodiscard]] std::vector<NodeId> list_nodes() const;

  bool operator==(const SiteSpec&) const = default;
};

struct LinkSpec {
  SiteId first{};
  SiteId second{};
  /// Per direction, shared by the nodes of the sending site.
  double capacity_mbps = 0;
  /// Routes use the link only if there is no other path.
  bool is_drained = false;

  bool operator==(const LinkSpec&) const = default;
};

/// Where the members of a cell that has never voted get their entries.
enum class CellPhase : uint8_t {
  /// From each other.
  active,
  /// From the hash targets, which were the home of the region's names before it was added.
  importing,
  /// Nowhere for certain: the operator has declared the quorum of the previous members lost.
  rebuilding,
};

/// The configured registrars of a region. `version` rises with each change of `members`.
struct CellSpec {
  std::string region;
  uint32_t version = 1;
  std::vector<NodeId> members;
  /// Rises when `members` are replaced without their quorum. Takes precedence over `version`.
  uint32_t term = 0;
  /// Names without a region prefix hash to the cell. False if the region was added later.
  bool is_hash_target = true;
  CellPhase phase = CellPhase::active;

  bool operator==(const CellSpec&) const = default;
};

/// What operators configure about a deployment. Delay, jitter and loss are measured instead.
struct Topology {
  std::vector<SiteSpec> sites;
  std::vector<LinkSpec> links;
  /// A region without an entry gets a cell derived from `sites`.
  std::vector<CellSpec> cells;
  /// Rises with each committed change. 0 while the node has only its file, and must not vote.
  uint64_t version = 1;
  /// The next version changes the two sites, so neither lists recordings without the other.
  bool is_site_change_announced = false;
  /// Only in the topology that a node runs with: the nodes that the current change removes.
  std::vector<NodeId> leaving_nodes;
  /// Likewise: the present name of each region that had another. Limits of recordings keep theirs.
  std::map<std::string, std::string> renamed_regions;

  [[nodiscard]] bool is_provisional() const { return version == 0; }
  [[nodiscard]] bool is_leaving(NodeId node) const;
  /// Returns `name` unless the region has been renamed.
  [[nodiscard]] std::string_view resolve_region(const std::string& name) const;

  /// These return null for an unknown site, node or link.
  [[nodiscard]] const SiteSpec* find_site(SiteId id) const;
  [[nodiscard]] const SiteSpec* find_site(std::string_view name) const;
  [[nodiscard]] const NodeSpec* find_node(NodeId node) const;
  [[nodiscard]] const LinkSpec* find_link(SiteId first, SiteId second) const;

  /// Every configured node, ascending within each site.
  [[nodiscard]] std::vector<NodeId> list_nodes() const;

  /// Returns a label such as `sin/0`.
  [[nodiscard]] std::string format_node(NodeId node) const;
  /// Reads such a label. A site name alone means its node 0.
  [[nodiscard]] Result<NodeId> parse_node(std::string_view label) const;
  [[nodiscard]] std::string format_site_names() const;

  bool operator==(const Topology&) const = default;
};

/// Great-circle distance between two points given in degrees.
double compute_distance_km(double first_latitude, double first_longitude, double second_latitude,
                           double second_longitude);

}  // namespace zephyr
