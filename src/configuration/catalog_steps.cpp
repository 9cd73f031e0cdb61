#include "configuration/catalog_steps.h"

#include <algorithm>

#include "topology/catalog_placement.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

bool has_member_at(const CellSpec& cell, SiteId site) {
  return std::ranges::count(cell.members, site, &NodeId::site) != 0;
}

std::set<NodeId> list_catalog_nodes(const Topology& topology, const CellSpec& cell) {
  std::set<NodeId> nodes;
  for (const std::vector<NodeId>& members : place_catalog_shards(topology, cell)) {
    nodes.insert(members.begin(), members.end());
  }
  return nodes;
}

/// A node with an earlier version may not have begun to catch up.
bool has_caught_up(const NodeStatus& status, const Topology& topology) {
  return !status.is_catalog_catching_up && status.configuration_version == topology.version;
}

/// A member of the shards after the step, unless it leaves later, that is absent or catching up.
std::optional<NodeId> find_unready_node(const Configuration& current, SiteId site,
                                        const NetworkView& view) {
  Topology next = current.topology;
  set_catalog_widths(list_retained_widths(current, site), next);
  for (const CellSpec& cell : next.cells) {
    if (!has_member_at(cell, site)) {
      continue;
    }
    for (const NodeId node : list_catalog_nodes(next, cell)) {
      const std::optional<NodeStatus> status = view.find_node_status(node);
      if (status ? !has_caught_up(*status, next) : current.target.find_node(node) != nullptr) {
        return node;
      }
    }
  }
  return std::nullopt;
}

/// An absent member of `next_shard`, other than a registrar, without which the step from `shard`
/// would leave the shard with fewer copies, or without a quorum.
std::optional<NodeId> find_absent_member(const std::vector<NodeId>& shard,
                                         const std::vector<NodeId>& next_shard,
                                         const CellSpec& next, const NetworkView& view) {
  const auto is_running = [&](NodeId node) { return view.find_node_status(node).has_value(); };
  const auto is_retained = [&](NodeId node) {
    return std::ranges::count(shard, node) != 0 && std::ranges::count(next_shard, node) != 0;
  };
  const auto count_nodes = [](const std::vector<NodeId>& nodes, const auto& predicate) {
    return static_cast<size_t>(std::ranges::count_if(nodes, predicate));
  };
  const size_t running_count = count_nodes(shard, is_running);
  const size_t next_running_count = count_nodes(next_shard, is_running);
  const size_t source_count =
      count_nodes(shard, [&](NodeId node) { return is_running(node) && is_retained(node); });
  const bool adds_absence = next_shard.size() - next_running_count > shard.size() - running_count;
  const bool loses_quorum =
      source_count < running_count &&
      (next_running_count < get_quorum_size(next) || source_count < get_recovery_quorum_size(next));
  const auto member = std::ranges::find_if(next_shard, [&](NodeId node) {
    return !is_running(node) && !is_cell_member(next, node) &&
           (loses_quorum || (adds_absence && !is_retained(node)));
  });
  return member == next_shard.end() ? std::nullopt : std::optional(*member);
}

}  // namespace

std::optional<CatalogStep> plan_catalog_step(const Configuration& current,
                                             const NetworkView& view) {
  const auto has_same_members = [](const CellSpec& cell, const CellSpec& target) {
    return std::ranges::is_permutation(cell.members, target.members);
  };
  if (!current.recovering_members.empty() ||
      !std::ranges::equal(current.topology.cells, current.target.cells, has_same_members)) {
    return std::nullopt;
  }
  std::optional<CatalogStep> step;
  for (const auto& [site, width] : list_retained_widths(current, std::nullopt)) {
    if (width != get_catalog_width(*current.target.find_site(site)) &&
        (!step || step->awaited_node)) {
      step = {site, find_unready_node(current, site, view)};
    }
  }
  return step;
}

std::optional<NodeId> find_busy_catalog_node(const Topology& topology, const CellSpec& cell,
                                             const CellSpec& next, const NetworkView& view) {
  const std::set<NodeId> next_nodes = list_catalog_nodes(topology, next);
  for (const NodeId node : list_catalog_nodes(topology, cell)) {
    // The cell's own steps decide about a registrar with an earlier version.
    if (const std::optional<NodeStatus> status = view.find_node_status(node);
        status && next_nodes.contains(node) &&
        (is_cell_member(cell, node) ? status->is_catalog_catching_up
                                    : !has_caught_up(*status, topology))) {
      return node;
    }
  }
  const std::vector<std::vector<NodeId>> shards = place_catalog_shards(topology, cell);
  const std::vector<std::vector<NodeId>> next_shards = place_catalog_shards(topology, next);
  const size_t count = std::max(shards.size(), next_shards.size());
  for (size_t index = 0; index < count; ++index) {
    if (const std::optional<NodeId> node =
            find_absent_member(shards[index * shards.size() / count],
                               next_shards[index * next_shards.size() / count], next, view)) {
      return node;
    }
  }
  return std::nullopt;
}

CatalogWidths list_retained_widths(const Configuration& configuration,
                                   std::optional<SiteId> resized_site) {
  CatalogWidths widths;
  for (const SiteSpec& site : configuration.topology.sites) {
    if (std::ranges::any_of(configuration.topology.cells,
                            [&](const CellSpec& cell) { return has_member_at(cell, site.id); })) {
      widths[site.id] = get_catalog_width(
          site.id == resized_site ? *configuration.target.find_site(site.id) : site);
    }
  }
  return widths;
}

void set_catalog_widths(const CatalogWidths& widths, Topology& topology) {
  for (SiteSpec& site : topology.sites) {
    const auto width = widths.find(site.id);
    const bool is_default =
        width == widths.end() || width->second == get_default_catalog_width(site.nodes.size());
    site.catalog_width = is_default ? 0 : width->second;
  }
}

}  // namespace zephyr
