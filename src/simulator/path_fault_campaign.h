#pragma once

#include <array>

#include "simulator/fault_campaign.h"

namespace zephyr {

/// Faults of one site of three to eight nodes, whose other sites stay intact.
enum class PathFault : uint8_t {
  /// One node loses the paths to or from some or all of the other sites.
  node_without_links,
  /// Two nodes of the site lose one or both paths between them.
  node_pair,
  /// The site splits into two groups, which keep their links.
  split_site,
  /// Up to half of the nodes lose their paths to or from all others.
  isolated_nodes,
  /// Adjacent nodes die, all but one at most.
  dead_nodes,
  /// Each path from or to a node of the site fails with the same probability.
  random_paths,
};

inline constexpr std::array all_path_faults{
    PathFault::node_without_links, PathFault::node_pair,  PathFault::split_site,
    PathFault::isolated_nodes,     PathFault::dead_nodes, PathFault::random_paths};

/// Applies `fault` for longer than any watch or lease lives, to the deployment and the nodes that
/// `seed` determines, and checks that no viewer stalls. docs/testing/simulator.md has the rules.
CampaignResult run_path_fault_campaign(uint64_t seed, PathFault fault);

}  // namespace zephyr
