#pragma once

#include <set>

#include "topology/network_view.h"
#include "topology/topology_file.h"

namespace zephyr {

inline constexpr size_t max_voter_count = 5;

struct Voter {
  NodeId node;
  /// The boot that was running when the document was created, or 0. It has forgotten no vote on the
  /// document's successor.
  BootId boot_id{};

  bool operator==(const Voter&) const = default;
};

/// The document that all nodes of a deployment share; see docs/internals/configuration.md.
struct Configuration {
  /// 0 from a migration until the first change, since the nodes' files may have differed.
  uint64_t deployment_id = 0;
  /// In effect. It lists every cell, and its `version` is the document's.
  Topology topology;
  /// What the operator has asked for, in `target.version`. Its cells parallel those of `topology`.
  Topology target;
  /// With the sites that have left, whose ids stay reserved.
  SiteIds site_ids;
  /// They decide the next version.
  std::vector<Voter> voters;
  /// By region: the members that must recover before the cell's next step.
  std::set<std::pair<std::string, NodeId>> recovering_members;
  /// The operator has declared the stopped nodes that `target` lacks lost.
  bool is_forced = false;
  /// A node without stored site ids has joined nodes of release 0.3.1, which may use others than
  /// those of its file. Any other version 1 replaces the document.
  bool has_assumed_site_ids = false;
  /// See `Topology::renamed_regions`.
  std::map<std::string, std::string> renamed_regions;

  bool operator==(const Configuration&) const = default;
};

/// Version 1 of a new deployment. `known_ids` may reserve further site ids.
Configuration create_configuration(Topology topology, uint64_t deployment_id,
                                   SiteIds known_ids = {});

/// The nodes of `configuration.topology` that its target lacks.
std::vector<NodeId> list_leaving_nodes(const Configuration& configuration);

/// Sorts the sites, links and members, and clears what a topology file does not determine.
Topology normalize_topology(Topology topology);
/// Whether `normalize_topology` gives equal results.
bool has_same_content(const Topology& first, const Topology& second);

/// Gives each node of `topology` the backbone address that it has in `source`, by site name.
void copy_backbone_addresses(const Topology& source, Topology& topology);

/// Chooses voters for `configuration` among the nodes of its target: one per site, in as many
/// regions as possible. They are live in `view` or voters already. Without `view`, any node may be.
std::vector<Voter> select_voters(const Configuration& configuration, const NetworkView* view);

/// Adds the ids of `topology` to `ids`, in place of the reservations of these ids for other sites.
void add_site_ids(const Topology& topology, SiteIds& ids);

}  // namespace zephyr
