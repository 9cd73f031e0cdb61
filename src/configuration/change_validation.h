#pragma once

#include "base/error.h"
#include "configuration/configuration.h"

/// The conditions under which a topology change may start, and its removed nodes may leave.
namespace zephyr {

/// The catalog of `current` is at two sites, and `target` has other sites than `current`.
bool changes_two_sites(const Topology& current, const Topology& target);

/// Fails if `view` shows that the change to `target` is unsafe or cannot finish. With `is_forced`,
/// a stopped node may leave with the last copy of a segment.
Result<void> validate_change(const Configuration& current, const Topology& target, bool is_forced,
                             const NetworkView& view);

/// Fails if running sites connect two others in `current`, but not in `next`.
Result<void> validate_running_paths(const Topology& current, const Topology& next,
                                    const NetworkView& view);

/// Fails until the remaining nodes have all that the leaving ones hold, and reach each other
/// without them. A running node reports its segments itself; the catalog does so for a stopped one.
Result<void> validate_departure(const Configuration& current, const NetworkView& view);

}  // namespace zephyr
