#pragma once

#include <map>

#include "configuration/configuration.h"

/// The parts of a topology change that move the catalog. Each replaces at most one member of a
/// shard, and waits until the others have caught up.
namespace zephyr {

using CatalogWidths = std::map<SiteId, NodeIndex>;

/// Gives `site` the catalog width that it has in the target.
struct CatalogStep {
  SiteId site{};
  /// The node without which the step cannot start.
  std::optional<NodeId> awaited_node;
};

/// Empty while a cell changes, and once every site has its width.
std::optional<CatalogStep> plan_catalog_step(const Configuration& current, const NetworkView& view);

/// A running node that is still catching up with a shard of `cell`, and stays a member in `next`,
/// or an absent one that a shard of `next` needs.
std::optional<NodeId> find_busy_catalog_node(const Topology& topology, const CellSpec& cell,
                                             const CellSpec& next, const NetworkView& view);

/// The width of each site with a replica after a step that changes only that of `resized_site`.
CatalogWidths list_retained_widths(const Configuration& configuration,
                                   std::optional<SiteId> resized_site);
void set_catalog_widths(const CatalogWidths& widths, Topology& topology);

}  // namespace zephyr
