#pragma once

#include <map>

#include "configuration/configuration.h"

/// The parts of a topology change that move the catalog. Each adds, removes or replaces at most one
/// member of a shard, and waits until the others have caught up.
namespace zephyr {

using CatalogWidths = std::map<SiteId, NodeIndex>;

/// Takes `site` toward the catalog width that it has in the target.
struct CatalogStep {
  enum class Kind : uint8_t {
    /// Sets `SiteSpec::next_catalog_width`, which every later version clears. In a shard of three,
    /// a successor that replaced its predecessor at once would need both other members to recover.
    add_successors,
    /// A successor has stopped, so its shard needs all three other members for a commit.
    remove_successors,
    set_width,
  };

  SiteId site{};
  Kind kind = Kind::set_width;
  /// The node without which the step cannot start.
  std::optional<NodeId> awaited_node;
};

/// Empty while a cell changes, and once every site has its width.
std::optional<CatalogStep> plan_catalog_step(const Configuration& current, const NetworkView& view);

/// A running node that is still catching up with a shard of `cell`, and stays a member in `next`,
/// or one that a shard of `next` needs and that is absent or outside the catalog.
std::optional<NodeId> find_busy_catalog_node(const Topology& topology, const CellSpec& cell,
                                             const CellSpec& next, const NetworkView& view);

/// The width of each site with a replica after a step that changes only that of `resized_site`.
CatalogWidths list_retained_widths(const Configuration& configuration,
                                   std::optional<SiteId> resized_site);
void set_catalog_widths(const CatalogWidths& widths, Topology& topology);

/// Node 0 of the added site to which the catalog of two sites has yet to widen.
std::optional<NodeId> find_joining_node(const Configuration& current);

/// Sets `SiteSpec::is_outside_catalog` in the version `next` that begins a change of `previous`.
/// Either of two members lists alone, which a third that cannot vote would end. So an added site
/// joins only if it runs, and `is_announced` says that both members expect it.
void select_catalog_sites(const Topology& previous, bool is_announced, const NetworkView& view,
                          Configuration& next);

}  // namespace zephyr
