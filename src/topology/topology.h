#pragma once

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

  [[nodiscard]] std::vector<NodeId> list_nodes() const;

  bool operator==(const SiteSpec&) const = default;
};

struct LinkSpec {
  SiteId first{};
  SiteId second{};
  /// Per direction, shared by the nodes of the sending site.
  double capacity_mbps = 0;

  bool operator==(const LinkSpec&) const = default;
};

/// The configured registrars of a region. `version` rises with each change of `members`.
struct CellSpec {
  std::string region;
  uint32_t version = 1;
  std::vector<NodeId> members;

  bool operator==(const CellSpec&) const = default;
};

/// What operators configure about a deployment. Delay, jitter and loss are measured instead.
struct Topology {
  std::vector<SiteSpec> sites;
  std::vector<LinkSpec> links;
  /// A region without an entry gets a cell derived from `sites`.
  std::vector<CellSpec> cells;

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
