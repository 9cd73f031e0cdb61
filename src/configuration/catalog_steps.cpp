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

/// Release 0.4.0 ignores `SiteSpec::next_catalog_width` and `SiteSpec::is_outside_catalog`.
bool has_older_release(const Topology& topology, const NetworkView& view) {
  return std::ranges::any_of(topology.list_nodes(), [&](NodeId node) {
    return view.find_protocol_version(node).value_or(ProtocolVersion::current) <
           ProtocolVersion::release_0_5;
  });
}

/// Whether a shard of three has a member at `site`, all of which run. Beside an absent predecessor,
/// a fourth member would stop the shard's commits until it has recovered.
bool can_add_successors(const Topology& topology, SiteId site, const NetworkView& view) {
  bool has_shard = false;
  for (const CellSpec& cell : topology.cells) {
    if (cell.members.size() != 3 || !has_member_at(cell, site)) {
      continue;
    }
    has_shard = true;
    for (const NodeId node : list_catalog_nodes(topology, cell)) {
      if (node.site == site && !view.find_node_status(node)) {
        return false;
      }
    }
  }
  return has_shard && !has_older_release(topology, view);
}

/// The step that follows `add_successors` at `site`. It waits for no absent node.
CatalogStep plan_handover(const Configuration& current, SiteId site, const NetworkView& view) {
  Topology next = current.topology;
  set_catalog_widths(list_retained_widths(current, site), next);
  const CellMap cells(next);
  CatalogStep step{site};
  for (const CellSpec& cell : next.cells) {
    if (!has_member_at(cell, site)) {
      continue;
    }
    for (const NodeId node : list_catalog_nodes(next, cell)) {
      const std::optional<NodeStatus> status = view.find_node_status(node);
      if (!status && node.site == site) {
        return {site, CatalogStep::Kind::remove_successors};
      }
      if (status && (!has_caught_up(*status, next) ||
                     (node.site == site &&
                      (status->unrecovered_catalog_mask & cells.get_cell_mask(cell)) != 0))) {
        step.awaited_node = node;
      }
    }
  }
  return step;
}

/// The first site of `target` that is not among `catalog_sites`, to which a shard would widen.
std::optional<SiteId> find_first_added_site(const std::vector<SiteId>& catalog_sites,
                                            const Topology& target) {
  for (const SiteId site : list_catalog_sites(target)) {
    if (std::ranges::count(catalog_sites, site) == 0) {
      return site;
    }
  }
  return std::nullopt;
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
  for (const SiteSpec& site : current.topology.sites) {
    if (site.next_catalog_width != 0) {
      return plan_handover(current, site.id, view);
    }
  }
  std::optional<CatalogStep> step;
  for (const auto& [site, width] : list_retained_widths(current, std::nullopt)) {
    if (width != get_catalog_width(*current.target.find_site(site)) &&
        (!step || step->awaited_node)) {
      step = {site,
              can_add_successors(current.topology, site, view) ? CatalogStep::Kind::add_successors
                                                               : CatalogStep::Kind::set_width,
              find_unready_node(current, site, view)};
    }
  }
  return step;
}

std::optional<NodeId> find_busy_catalog_node(const Topology& topology, const CellSpec& cell,
                                             const CellSpec& next, const NetworkView& view) {
  for (const NodeId member : next.members) {
    if (topology.find_site(member.site)->is_outside_catalog) {
      return member;
    }
  }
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
    site.next_catalog_width = 0;
  }
}

std::optional<NodeId> find_joining_node(const Configuration& current) {
  const std::optional<SiteId> site =
      find_first_added_site(list_catalog_sites(current.topology), current.target);
  return site ? std::optional(NodeId{*site, 0}) : std::nullopt;
}

void select_catalog_sites(const Topology& previous, bool is_announced, const NetworkView& view,
                          Configuration& next) {
  const std::vector<SiteId> sites = list_catalog_sites(previous);
  const auto is_added = [&](SiteId site) { return std::ranges::count(sites, site) == 0; };
  const auto is_retained = [&](SiteId site) { return next.target.find_site(site) != nullptr; };
  const auto has_added_member = [&](const CellSpec& cell) {
    return std::ranges::any_of(cell.members, is_added, &NodeId::site);
  };
  const std::optional<SiteId> added_site = find_first_added_site(sites, next.target);
  const bool is_joining =
      is_announced && added_site &&
      (view.find_node_status({*added_site, 0}).has_value() || has_older_release(previous, view));
  // A forced change can rebuild a cell at an added site.
  const bool keeps_two_sites = sites.size() == 2 && std::ranges::all_of(sites, is_retained) &&
                               !is_joining &&
                               std::ranges::none_of(next.topology.cells, has_added_member);
  for (SiteSpec& site : next.topology.sites) {
    site.is_outside_catalog = is_added(site.id) && (keeps_two_sites || !is_retained(site.id));
  }
}

}  // namespace zephyr
