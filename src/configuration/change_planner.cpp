#include "configuration/change_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "configuration/catalog_steps.h"
#include "configuration/change_validation.h"
#include "configuration/configuration_codec.h"
#include "topology/catalog_placement.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

const CellSpec* find_cell(std::span<const CellSpec> cells, const std::string& region) {
  const auto cell = std::ranges::find(cells, region, &CellSpec::region);
  return cell == cells.end() ? nullptr : &*cell;
}

size_t count_remaining_members(const CellSpec& cell, const Topology& target) {
  return std::ranges::count_if(cell.members,
                               [&](NodeId member) { return target.find_node(member) != nullptr; });
}

/// `topology` may have been read with the site ids of an earlier version.
Result<void> assign_known_ids(const SiteIds& known_ids, Topology& topology) {
  std::map<SiteId, SiteId> new_ids;
  std::set<SiteId> used_ids;
  for (SiteSpec& site : topology.sites) {
    const auto known = known_ids.find(site.name);
    const SiteId id = known == known_ids.end() ? site.id : known->second;
    new_ids[std::exchange(site.id, id)] = id;
    if (!used_ids.insert(id).second) {
      return make_error(R"(site "{}" would share id {} with another site; set the id keys)",
                        site.name, std::to_underlying(id));
    }
  }
  for (LinkSpec& link : topology.links) {
    link.first = new_ids.at(link.first);
    link.second = new_ids.at(link.second);
  }
  for (CellSpec& cell : topology.cells) {
    for (NodeId& member : cell.members) {
      member.site = new_ids.at(member.site);
    }
  }
  return {};
}

/// The region of the site of `topology` that is nearest to `origin`.
const std::string& find_nearest_region(const Topology& topology, const SiteSpec& origin) {
  return std::ranges::min_element(topology.sites, {},
                                  [&](const SiteSpec& site) {
                                    return compute_distance_km(site.latitude, site.longitude,
                                                               origin.latitude, origin.longitude);
                                  })
      ->region;
}

/// Adds the nodes and links of `previous` that `next.target` lacks to `next.topology`.
void keep_leaving_nodes(const Topology& previous, Configuration& next) {
  Topology& topology = next.topology;
  for (const SiteSpec& former : previous.sites) {
    const auto site = std::ranges::find(topology.sites, former.id, &SiteSpec::id);
    if (site == topology.sites.end()) {
      topology.sites.push_back(former);
    } else if (former.nodes.size() > site->nodes.size()) {
      site->nodes.insert(site->nodes.end(), former.nodes.begin() + std::ssize(site->nodes),
                         former.nodes.end());
    }
  }
  for (const LinkSpec& link : previous.links) {
    if (!next.target.find_site(link.first) || !next.target.find_site(link.second)) {
      topology.links.push_back(link);
    }
  }
}

/// A region is renamed if its remaining sites, and no other, move to a new region together.
void record_renamed_regions(const Topology& current, const Topology& target,
                            std::map<std::string, std::string>& renamed_regions) {
  const auto has_region = [](const Topology& topology, const std::string& region) {
    return std::ranges::count(topology.sites, region, &SiteSpec::region) != 0;
  };
  std::set<std::pair<std::string, std::string>> moves;
  for (const SiteSpec& site : current.sites) {
    if (const SiteSpec* next = target.find_site(site.id)) {
      moves.emplace(site.region, next->region);
    }
  }
  for (const auto& move : moves) {
    const auto related_count = std::ranges::count_if(moves, [&](const auto& other) {
      return other.first == move.first || other.second == move.second;
    });
    if (related_count == 1 && !has_region(target, move.first) &&
        !has_region(current, move.second)) {
      std::ranges::replace(renamed_regions | std::views::values, move.first, move.second);
      renamed_regions[move.first] = move.second;
    }
  }
  std::erase_if(renamed_regions, [&](const auto& item) { return has_region(target, item.first); });
}

/// Sets the sites and links of `next.topology` to those of the target. With `keeps_nodes`, and
/// while a cell or a catalog shard has a member that the target lacks, every leaving node stays,
/// because it may be on the only path to another. Of the sites with a replica, only `resized_site`
/// changes its catalog width.
void apply_target_network(Configuration& next, bool keeps_nodes,
                          std::optional<SiteId> resized_site = {}) {
  Topology& topology = next.topology;
  const Topology previous = topology;
  const CatalogWidths widths = list_retained_widths(next, resized_site);
  topology.sites = next.target.sites;
  topology.links = next.target.links;
  const auto has_leaving_member = [&](const CellSpec& cell) {
    return count_remaining_members(cell, next.target) != cell.members.size();
  };
  const auto has_leaving_replica = [&](const SiteSpec& site) {
    return widths.contains(site.id) && widths.at(site.id) > site.nodes.size();
  };
  if (keeps_nodes || std::ranges::any_of(topology.cells, has_leaving_member) ||
      std::ranges::any_of(topology.sites, has_leaving_replica)) {
    keep_leaving_nodes(previous, next);
  }
  set_catalog_widths(widths, topology);
  for (SiteSpec& site : topology.sites) {
    const SiteSpec* former = previous.find_site(site.id);
    site.is_outside_catalog = former != nullptr && former->is_outside_catalog;
  }
}

bool has_recovering_member(const Configuration& configuration, const CellSpec& cell) {
  return std::ranges::any_of(cell.members, [&](NodeId member) {
    return configuration.recovering_members.contains({cell.region, member});
  });
}

void set_recovering_members(Configuration& next, const std::string& region,
                            const std::vector<NodeId>& members) {
  std::erase_if(next.recovering_members, [&](const auto& item) { return item.first == region; });
  for (const NodeId member : members) {
    next.recovering_members.emplace(region, member);
  }
}

bool is_member_ready(const Configuration& current, const CellSpec& cell, NodeId member,
                     const CellMap& cells, const NetworkView& view) {
  return cells.is_member_recovered(cell, member, view) &&
         view.find_node_status(member).value().configuration_version == current.topology.version;
}

struct CellStep {
  /// Unset unless the members change.
  std::optional<CellSpec> cell;
  /// The node without which the cell cannot advance.
  std::optional<NodeId> awaited_node;
};

CellStep plan_cell_step(const Configuration& current, size_t index, const CellMap& cells,
                        const NetworkView& view) {
  const CellSpec& cell = current.topology.cells[index];
  const CellSpec& target = current.target.cells[index];
  const auto has_current_version = [&](NodeId node) {
    const std::optional<NodeStatus> status = view.find_node_status(node);
    return status && status->configuration_version == current.topology.version;
  };
  const auto is_ready = [&](NodeId member) {
    return is_member_ready(current, cell, member, cells, view);
  };
  std::vector<NodeId> unready_members;
  std::optional<NodeId> recovering_member;
  size_t recovering_count = 0;
  for (const NodeId member : cell.members) {
    if (is_ready(member)) {
      continue;
    }
    unready_members.push_back(member);
    if (current.recovering_members.contains({cell.region, member})) {
      recovering_member = member;
      ++recovering_count;
    }
  }
  // A recovering newcomer leaves first, and then a member that is down.
  std::ranges::sort(unready_members, {}, [&](NodeId member) {
    return std::tuple(member != recovering_member, view.find_node_status(member).has_value(),
                      member);
  });
  if (std::ranges::is_permutation(cell.members, target.members)) {
    return {.awaited_node = recovering_member};
  }
  const auto is_voting = [&](NodeId member) {
    return member != recovering_member && cells.is_member_recovered(cell, member, view);
  };
  const CellSpec next =
      select_cell_step(cell, target, std::ranges::all_of(cell.members, is_voting), unready_members);
  // A newcomer that has not recovered has never voted, so it may be replaced in turn.
  if (recovering_count > 1 || (recovering_member && is_cell_member(next, *recovering_member))) {
    return {.awaited_node = recovering_member};
  }
  // A cell of two stops with either member, so it must not wait in that state for the third.
  if (const auto absent_member = std::ranges::find_if_not(target.members, has_current_version);
      cell.members.size() == 1 && absent_member != target.members.end()) {
    return {.awaited_node = *absent_member};
  }
  // A member that may have lost its disk recovers while the one that leaves can still serve it.
  // That one is awaited too, unless it has never voted, so that the cell can grow first.
  if (const auto leaving_member = std::ranges::find_if(
          cell.members, [&](NodeId member) { return !is_cell_member(next, member); });
      next.members.size() == cell.members.size() && cell.members.size() <= 3 &&
      view.find_node_status(*leaving_member)) {
    for (const NodeId member : cell.members) {
      if ((member != *leaving_member || member != recovering_member) && !is_voting(member)) {
        return {.awaited_node = member};
      }
    }
  }
  if (const std::optional<NodeId> node =
          find_busy_catalog_node(current.topology, cell, next, view)) {
    return {.awaited_node = node};
  }
  const auto absent_member = std::ranges::find_if_not(next.members, has_current_version);
  if (absent_member == next.members.end()) {
    // Members that lack a recovered quorum recover from all others.
    return {.cell = next};
  }
  size_t ready_count = 0;
  size_t new_count = 0;
  for (const NodeId member : next.members) {
    if (is_cell_member(cell, member)) {
      ready_count += is_ready(member) ? 1 : 0;
    } else if (has_current_version(member)) {
      ++new_count;
    } else {
      return {.awaited_node = member};
    }
  }
  if (is_single_step(cell, next) && ready_count >= get_recovery_quorum_size(next) &&
      ready_count + new_count >= get_quorum_size(next)) {
    return {.cell = next};
  }
  return {.awaited_node = *absent_member};
}

/// The first members of the added `cell`. They cannot start without each other, so running members
/// of the other cells stand in for those of `cell` that are not running.
std::vector<NodeId> select_first_members(const Configuration& next, const CellSpec& cell,
                                         const NetworkView& view) {
  const auto is_running = [&](NodeId node) {
    const SiteSpec* site = next.topology.find_site(node.site);
    return next.target.find_node(node) != nullptr && view.find_node_status(node).has_value() &&
           (site == nullptr || !site->is_outside_catalog);
  };
  std::vector<NodeId> members;
  const std::vector<std::vector<NodeId>> shards = place_catalog_shards(next.target, cell);
  for (size_t index = 0; index < cell.members.size(); ++index) {
    if (is_running(cell.members[index]) &&
        std::ranges::all_of(shards, [&](const auto& shard) { return is_running(shard[index]); })) {
      members.push_back(cell.members[index]);
    }
  }
  std::vector<NodeId> substitutes;
  for (const CellSpec& other : next.topology.cells) {
    std::ranges::copy_if(other.members, std::back_inserter(substitutes), is_running);
  }
  substitutes.push_back(view.get_local_node());
  for (const NodeId node : substitutes) {
    if (members.size() < cell.members.size() &&
        std::ranges::count(members, node.site, &NodeId::site) == 0) {
      members.push_back(node);
    }
  }
  return members;
}

/// The added cell `index` with a running node in place of a first member that has stopped before
/// the others could start. Only once: that member may have voted with another, which must stay.
std::optional<CellSpec> replace_stopped_first_member(const Configuration& current, size_t index,
                                                     const CellMap& cells, const NetworkView& view,
                                                     const std::set<NodeId>& unsettled_nodes) {
  const CellSpec& cell = current.topology.cells[index];
  const CellSpec& target = current.target.cells[index];
  if (cell.phase != CellPhase::importing || cell.version != target.version ||
      cell.members.size() < 3 || cells.has_quorum(cell, view)) {
    return std::nullopt;
  }
  CellSpec next = cell;
  const size_t stopped_count = std::erase_if(next.members, [&](NodeId member) {
    return !view.find_node_status(member) && !unsettled_nodes.contains(member);
  });
  const auto has_current_version = [&](NodeId node) {
    return view.find_node_status(node).value_or(NodeStatus{}).configuration_version ==
           current.topology.version;
  };
  const std::vector<NodeId> candidates = select_first_members(current, target, view);
  const auto successor = std::ranges::find_if(candidates, [&](NodeId node) {
    return std::ranges::count(next.members, node.site, &NodeId::site) == 0;
  });
  if (stopped_count != 1 || successor == candidates.end()) {
    return std::nullopt;
  }
  next.members.push_back(*successor);
  ++next.version;
  if (!std::ranges::all_of(next.members, has_current_version) ||
      find_busy_catalog_node(current.topology, cell, next, view)) {
    return std::nullopt;
  }
  return next;
}

/// Applies the parts of `next.target` that need no further step. With `is_announced`, every member
/// of a catalog of two sites has applied the announcement.
Result<Configuration> begin_change(Configuration next, bool is_forced, bool is_announced,
                                   const NetworkView& view) {
  const Topology& target = next.target;
  next.topology.is_site_change_announced = false;
  const CellMap cells(next.topology);
  for (size_t index = 0; index < target.cells.size(); ++index) {
    const CellSpec& target_cell = target.cells[index];
    if (index == next.topology.cells.size()) {
      CellSpec cell = target_cell;
      cell.members = select_first_members(next, target_cell, view);
      cell.phase = CellPhase::importing;
      set_recovering_members(next, cell.region, cell.members);
      next.topology.cells.push_back(std::move(cell));
      continue;
    }
    CellSpec& cell = next.topology.cells[index];
    const auto is_available = [&](NodeId member) {
      return target.find_node(member) || view.find_node_status(member);
    };
    const size_t available_count = std::ranges::count_if(cell.members, is_available);
    // A newcomer recovers only from a running quorum, or from all other members.
    const size_t source_count = std::ranges::count_if(cell.members, [&](NodeId member) {
      return is_available(member) && (!next.recovering_members.contains({cell.region, member}) ||
                                      cells.is_member_recovered(cell, member, view));
    });
    // The first members of a cell recover only together.
    const bool is_start_blocked =
        is_forced && available_count < cell.members.size() &&
        (cell.phase != CellPhase::active || source_count < get_recovery_quorum_size(cell));
    if (available_count >= get_recovery_quorum_size(cell) && !is_start_blocked) {
      continue;
    }
    if (!is_forced) {
      return make_error(
          "the cell of region \"{}\" has {}, and the new topology removes a quorum of them that is "
          "not running; start them until the change is complete, or if they are lost for good, use "
          "`zephyr topology apply --force`",
          cell.region, format_cell(cell, next.topology));
    }
    const bool is_importing =
        cell.phase == CellPhase::importing && available_count >= get_recovery_quorum_size(cell);
    cell.members = target_cell.members;
    cell.version = std::max(cell.version + 1, target_cell.version);
    ++cell.term;
    cell.phase = is_importing ? CellPhase::importing : CellPhase::rebuilding;
    set_recovering_members(next, cell.region, cell.members);
  }
  const Topology previous = next.topology;
  apply_target_network(next, /*keeps_nodes=*/!is_forced);
  select_catalog_sites(previous, is_announced, view, next);
  if (const Result<void> result = validate_running_paths(previous, next.topology, view); !result) {
    return std::unexpected(result.error());
  }
  add_site_ids(next.topology, next.site_ids);
  next.voters = select_voters(next, &view);
  return next;
}

/// A member of the catalog of two sites that has not applied the announcement of their change.
std::optional<NodeId> find_unaware_member(const Topology& topology, const NetworkView& view) {
  std::vector<NodeId> members;
  for (const CellSpec& cell : topology.cells) {
    if (cell.members.size() <= 2) {
      members.insert(members.end(), cell.members.begin(), cell.members.end());
    }
  }
  for (const SiteId site : list_catalog_sites(topology)) {
    members.push_back({site, 0});
  }
  const auto member = std::ranges::find_if(members, [&](NodeId node) {
    return view.find_node_status(node).value_or(NodeStatus{}).configuration_version !=
           topology.version;
  });
  return member == members.end() ? std::nullopt : std::optional(*member);
}

/// The node without which the catalog of two sites cannot widen to `joining_node`.
std::optional<NodeId> find_unready_catalog_member(const Topology& topology, NodeId joining_node,
                                                  const NetworkView& view) {
  return view.find_node_status(joining_node).value_or(NodeStatus{}).configuration_version !=
                 topology.version
             ? joining_node
             : find_unaware_member(topology, view);
}

std::string describe_awaited_node(const Topology& topology, std::optional<NodeId> node,
                                  const NetworkView& view) {
  return node ? fmt::format("until {} {}", topology.format_node(*node),
                            view.find_node_status(*node) ? "has caught up" : "is running")
              : "for the next commit";
}

}  // namespace

Result<Topology> resolve_target(const Configuration& current, Topology file) {
  if (const Result<void> result = assign_known_ids(current.site_ids, file); !result) {
    return std::unexpected(result.error());
  }
  const std::vector<CellSpec> listed_cells = std::exchange(file.cells, {});
  const CellMap default_cells(file);
  // The default cells of fewer sites have one member.
  const bool adds_third_site = current.target.sites.size() < 3 && file.sites.size() >= 3;
  for (CellSpec cell : current.target.cells) {
    if (const CellSpec* listed = find_cell(listed_cells, cell.region)) {
      cell.members = listed->members;
      cell.version = listed->version;
    } else if (count_remaining_members(cell, file) < cell.members.size() ||
               (adds_third_site && cell.members.size() < 3)) {
      const CellSpec* own = find_cell(default_cells.get_cells(), cell.region);
      const SiteSpec& origin = *current.target.find_site(cell.members.front().site);
      cell.members =
          (own ? own : find_cell(default_cells.get_cells(), find_nearest_region(file, origin)))
              ->members;
    }
    file.cells.push_back(std::move(cell));
  }
  for (const CellSpec& cell : default_cells.get_cells()) {
    if (!find_cell(file.cells, cell.region)) {
      const CellSpec* listed = find_cell(listed_cells, cell.region);
      file.cells.emplace_back(listed ? *listed : cell).is_hash_target = false;
    }
  }
  for (const CellSpec& cell : listed_cells) {
    if (!find_cell(file.cells, cell.region)) {
      return make_error(R"(the cell of region "{}" is new, but no site has that region)",
                        cell.region);
    }
  }
  return file;
}

Result<Configuration> start_change(const Configuration& current, const Topology& target,
                                   bool is_forced, const NetworkView& view) {
  if (const Result<void> result = validate_change(current, target, is_forced, view); !result) {
    return std::unexpected(result.error());
  }
  Configuration next = current;
  next.is_forced = is_forced;
  next.has_assumed_site_ids = false;
  record_renamed_regions(current.target, target, next.renamed_regions);
  next.target = target;
  next.target.version = ++next.topology.version;
  if (next.deployment_id == 0) {
    next.deployment_id = compute_founding_digest(current.topology);
  }
  Result<Configuration> begun = begin_change(next, is_forced, /*is_announced=*/false, view);
  const auto is_reachable = [&](SiteId site) {
    return view.find_node_status({site, 0}).has_value();
  };
  if (!begun || !changes_two_sites(current.topology, target) ||
      !std::ranges::all_of(list_catalog_sites(current.topology), is_reachable)) {
    return begun;
  }
  // A site that seems reachable may have been cut off just now.
  next.topology.is_site_change_announced = true;
  next.site_ids = begun->site_ids;
  next.voters = select_voters({.target = current.topology, .voters = current.voters}, &view);
  return next;
}

CellSpec select_cell_step(const CellSpec& cell, const CellSpec& target, bool do_all_members_vote,
                          const std::vector<NodeId>& first_removed) {
  std::vector<NodeId> candidates = first_removed;
  candidates.insert(candidates.end(), cell.members.begin(), cell.members.end());
  const auto removed = std::ranges::find_if(
      candidates, [&](NodeId member) { return !is_cell_member(target, member); });
  const auto added = std::ranges::find_if(
      target.members, [&](NodeId member) { return !is_cell_member(cell, member); });
  const bool adds_member = added != target.members.end();
  // The successor of a sole member needs it to recover from. The quorum of two would wait for the
  // newcomer's first vote. In a cell of three, a newcomer and one lost disk would be a lost quorum.
  const bool defers_removal = adds_member && (cell.members.size() == 1 ||
                                              (cell.members.size() <= 3 && do_all_members_vote));
  CellSpec next = cell;
  if (removed != candidates.end() && !defers_removal) {
    std::erase(next.members, *removed);
  }
  if (adds_member) {
    next.members.push_back(*added);
  }
  ++next.version;
  if (std::ranges::is_permutation(next.members, target.members)) {
    next.version = std::max(next.version, target.version);
  }
  return next;
}

std::optional<Configuration> plan_next_step(const Configuration& current, const NetworkView& view,
                                            bool have_leases_expired,
                                            const std::set<NodeId>& unsettled_nodes) {
  const auto is_unsettled = [&](NodeId node) { return unsettled_nodes.contains(node); };
  const CellMap cells(current.topology);
  Configuration next = current;
  if (current.topology.is_site_change_announced) {
    // If a member has stopped before a site could join, the other must list alone again.
    const std::optional<NodeId> member = find_unaware_member(current.topology, view);
    if (member &&
        (view.find_node_status(*member) || changes_two_sites(current.topology, current.target))) {
      return std::nullopt;
    }
    ++next.topology.version;
    Result<Configuration> begun =
        begin_change(std::move(next), /*is_forced=*/false, /*is_announced=*/!member, view);
    return begun ? std::optional(std::move(*begun)) : std::nullopt;
  }
  if (const std::optional<NodeId> node = find_joining_node(current);
      node && !find_unready_catalog_member(current.topology, *node, view)) {
    ++next.topology.version;
    next.topology.is_site_change_announced = true;
    next.voters = select_voters(current, &view);
    return next;
  }
  for (size_t index = 0; index < current.topology.cells.size(); ++index) {
    CellSpec& cell = next.topology.cells[index];
    if (const std::optional<CellSpec> replacement =
            replace_stopped_first_member(current, index, cells, view, unsettled_nodes)) {
      cell = *replacement;
      set_recovering_members(next, cell.region, cell.members);
      continue;
    }
    CellStep step = plan_cell_step(current, index, cells, view);
    // The first members of a cell complete its start, also while their successors are absent.
    const bool has_started =
        cell.phase != CellPhase::active && std::ranges::all_of(cell.members, [&](NodeId member) {
          return is_member_ready(current, cell, member, cells, view);
        });
    if (step.awaited_node && !has_started) {
      // A newcomer that has voted must not pass for one without entries after its next restart.
      if (cell.phase == CellPhase::active) {
        std::erase_if(next.recovering_members, [&](const auto& item) {
          return item.first == cell.region &&
                 is_member_ready(current, cell, item.second, cells, view);
        });
      }
      continue;
    }
    // The quorum of two needs the newcomer, whose registrar is silent after its boot.
    if (step.cell && cell.members.size() == 1 && is_unsettled(step.cell->members.back())) {
      continue;
    }
    // A member that has only just left may return, and the cell then grows first.
    if (step.cell && step.cell->members.size() == cell.members.size() && cell.members.size() <= 3 &&
        std::ranges::any_of(cell.members, [&](NodeId member) {
          return !is_cell_member(*step.cell, member) && is_unsettled(member);
        })) {
      continue;
    }
    // A smaller quorum need not intersect one from before the last addition, which may have granted
    // leases until the newcomer recovered.
    if (step.cell && step.cell->members.size() < cell.members.size()) {
      if (has_recovering_member(current, *step.cell)) {
        step.cell.reset();
      } else if (!have_leases_expired) {
        continue;
      }
    }
    std::vector<NodeId> recovering_members;
    if (step.cell) {
      recovering_members = step.cell->members;
      if (is_single_step(cell, *step.cell) && !needs_entry_merge(cell, *step.cell)) {
        std::erase_if(recovering_members,
                      [&](NodeId member) { return is_cell_member(cell, member); });
      }
      cell = *step.cell;
    }
    cell.phase = CellPhase::active;
    set_recovering_members(next, cell.region, recovering_members);
  }
  next.voters = select_voters(current, &view);
  const bool has_member_step = next.topology != current.topology ||
                               next.recovering_members != current.recovering_members ||
                               next.voters.size() > current.voters.size();
  const auto step = has_member_step ? std::nullopt : plan_catalog_step(current, view);
  const bool has_catalog_step = step && !step->awaited_node;
  std::optional<SiteId> resized_site;
  if (has_catalog_step && step->kind == CatalogStep::Kind::set_width) {
    resized_site = step->site;
  }
  // The catalog's counts follow the stop of a node only once every member has detected it.
  const bool keeps_nodes = !have_leases_expired ||
                           std::ranges::any_of(list_leaving_nodes(current), is_unsettled) ||
                           !validate_departure(current, view);
  apply_target_network(next, keeps_nodes, resized_site);
  if (has_catalog_step && step->kind == CatalogStep::Kind::add_successors) {
    std::ranges::find(next.topology.sites, step->site, &SiteSpec::id)->next_catalog_width =
        get_catalog_width(*current.target.find_site(step->site));
  }
  if (!has_member_step && !has_catalog_step &&
      next.topology.list_nodes().size() == current.topology.list_nodes().size()) {
    return std::nullopt;
  }
  ++next.topology.version;
  return next;
}

std::vector<std::string> describe_pending_steps(const Configuration& current,
                                                const NetworkView& view) {
  const Topology& topology = current.topology;
  // The version that drops a node does not reach it, and the others then ignore it.
  if (current.target.find_node(view.get_local_node()) == nullptr &&
      std::ranges::none_of(current.target.list_nodes(),
                           [&](NodeId node) { return view.find_node_status(node).has_value(); })) {
    return {
        "the change removes this node, which reaches no remaining node; stop it once `zephyr "
        "status` at one of those shows that the change is complete"};
  }
  if (topology.is_site_change_announced) {
    const std::optional<NodeId> member = find_unaware_member(topology, view);
    return {member ? fmt::format("the change of the two sites waits until {} has received it",
                                 topology.format_node(*member))
                   : "the change of the two sites waits for the next commit"};
  }
  const CellMap cells(topology);
  std::vector<std::string> lines;
  for (size_t index = 0; index < topology.cells.size(); ++index) {
    const CellSpec& cell = topology.cells[index];
    const CellStep step = plan_cell_step(current, index, cells, view);
    if (step.awaited_node) {
      lines.push_back(
          fmt::format(R"(cell "{}" has {}, and waits until {} {})", cell.region,
                      format_cell(cell, topology), topology.format_node(*step.awaited_node),
                      view.find_node_status(*step.awaited_node) ? "has caught up" : "is running"));
    } else if (step.cell || has_recovering_member(current, cell)) {
      lines.push_back(fmt::format(R"(cell "{}" has {}, and waits for the next commit)", cell.region,
                                  format_cell(cell, topology)));
    }
  }
  if (const std::optional<CatalogStep> step = plan_catalog_step(current, view)) {
    lines.push_back(fmt::format(R"(the catalog at site "{}" moves to other nodes, and waits {})",
                                topology.find_site(step->site)->name,
                                describe_awaited_node(topology, step->awaited_node, view)));
  }
  if (const std::optional<NodeId> node = find_joining_node(current)) {
    lines.push_back(fmt::format(
        R"(the catalog widens to site "{}", and waits {})", topology.find_site(node->site)->name,
        describe_awaited_node(topology, find_unready_catalog_member(topology, *node, view), view)));
  }
  if (lines.empty() && !list_leaving_nodes(current).empty()) {
    const Result<void> result = validate_departure(current, view);
    lines.push_back(result ? "the removed nodes are moving their clients"
                           : "the removed nodes stay: " + result.error().message);
  }
  return lines;
}

}  // namespace zephyr
