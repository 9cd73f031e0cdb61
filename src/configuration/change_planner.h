#pragma once

#include <optional>

#include "base/error.h"
#include "configuration/configuration.h"

/// Pure functions from one version of the configuration to the next.
namespace zephyr {

/// The target that a topology file asks for. Sites keep their ids. A cell that `file` does not list
/// keeps its members, or gets the default ones if one of them leaves if its region is new, or if
/// it has fewer than three and the deployment gains its third site.
Result<Topology> resolve_target(const Configuration& current, Topology file);

/// The version that adopts `target`. Cells keep their members, and these stay in the topology,
/// until `plan_next_step` replaces them. So does every other removed node, unless `is_forced`. With
/// `is_forced`, a cell that `target` deprives of its quorum is rebuilt at once, and a stopped node
/// may leave with the last copy of a segment. Fails if `view` shows that the change is unsafe or
/// cannot finish.
Result<Configuration> start_change(const Configuration& current, const Topology& target,
                                   bool is_forced, const NetworkView& view);

/// The version that takes each cell one member closer to the target. Returns nothing if the change
/// is complete, or if every step has to wait. `have_leases_expired` says that `current` is older
/// than the longest lease, which is also the time that a removed node has to drain. Within that
/// time, `unsettled_nodes` have started or stopped.
std::optional<Configuration> plan_next_step(const Configuration& current, const NetworkView& view,
                                            bool have_leases_expired,
                                            const std::set<NodeId>& unsettled_nodes = {});

/// The next members of `cell` on the way to `target`. Members in `first_removed` leave first.
/// With `do_all_members_vote`, a cell of two or three gains a member before it loses one.
CellSpec select_cell_step(const CellSpec& cell, const CellSpec& target, bool do_all_members_vote,
                          const std::vector<NodeId>& first_removed = {});

/// One line for each cell that has not reached its target, with the node that it waits for.
std::vector<std::string> describe_pending_steps(const Configuration& current,
                                                const NetworkView& view);

}  // namespace zephyr
