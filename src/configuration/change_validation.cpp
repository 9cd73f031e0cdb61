#include "configuration/change_validation.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "topology/catalog_placement.h"

namespace zephyr {
namespace {

/// Node indexes are positions, so the removal of one entry renumbers the later ones.
Result<void> validate_live_addresses(const Topology& target, const NetworkView& view) {
  const Topology& current = view.get_topology();
  std::map<std::string_view, NodeId> target_nodes;
  for (const NodeId node : target.list_nodes()) {
    target_nodes.emplace(target.find_node(node)->backbone_address, node);
  }
  for (const NodeId node : current.list_nodes()) {
    const std::string& address = current.find_node(node)->backbone_address;
    const NodeSpec* spec = target.find_node(node);
    const auto successor = target_nodes.find(address);
    if (!address.empty() && successor != target_nodes.end() && view.find_node_status(node) &&
        (spec == nullptr || spec->backbone_address != address)) {
      return make_error(
          "{0} runs at {1}, which the new topology gives to {2}; stop {0} before the reload, and "
          "start it again as {2}",
          current.format_node(node), address, target.format_node(successor->second));
    }
  }
  return {};
}

/// A segment has one copy in each of two regions, and repair replaces a copy only after its node
/// has left.
Result<void> validate_removed_stores(const Configuration& current, const Topology& target,
                                     const NetworkView& view) {
  std::set<std::string> regions;
  bool has_running_node = false;
  for (const NodeId node : current.topology.list_nodes()) {
    if (!target.find_node(node)) {
      regions.insert(current.topology.find_site(node.site)->region);
      has_running_node |= view.find_node_status(node).has_value();
    }
  }
  if (has_running_node && regions.size() > 1) {
    return make_error(
        "the new topology removes nodes of the regions {}, which can have both copies of a "
        "segment; remove those of one region, and the next once `zephyr status` shows "
        "`0 only in this region` on every node",
        fmt::join(regions, ", "));
  }
  return {};
}

/// A deployment that has always had one region, and therefore one cell, has acknowledged none.
bool may_have_acknowledged_segments(const Configuration& current) {
  return current.topology.cells.size() > 1;
}

/// A node of release 0.4.0 neither reports the proofs that a removal needs, nor passes on those of
/// its site's other nodes.
Result<void> validate_store_releases(const Topology& topology, const NetworkView& view) {
  for (const NodeId node : topology.list_nodes()) {
    if (const std::optional<ProtocolVersion> version = view.find_protocol_version(node);
        version && *version < ProtocolVersion::release_0_5) {
      return make_error(
          "{} runs release 0.4.0, which cannot show that a removal keeps a copy of every segment; "
          "upgrade every running node first",
          topology.format_node(node));
    }
  }
  return {};
}

/// Fails unless the catalog shows that the stopped `node` has no last copy of a segment.
Result<void> validate_stopped_store(const Topology& topology, NodeId node,
                                    const NetworkView& view) {
  const auto has_any_node = [&](bool NodeStatus::* flag) {
    return std::ranges::any_of(topology.list_nodes(), [&](NodeId other) {
      return view.find_node_status(other).value_or(NodeStatus{}).*flag;
    });
  };
  const auto has_records = [&](NodeId member) {
    const std::optional<NodeStatus> status = view.find_node_status(member);
    return status && !status->lacks_catalog_records;
  };
  // Each member counts its own entries, and only half of them together have every entry. Further
  // nodes hold the shards of a smaller cell.
  const auto is_unreachable = [&](const std::vector<NodeId>& shard) {
    return shard.size() >= 3 &&
           std::cmp_less(2 * std::ranges::count_if(shard, has_records), shard.size());
  };
  const std::string label = topology.format_node(node);
  constexpr std::string_view remedy =
      "start it, or if it is lost for good, use `zephyr topology apply --force`";
  if (has_any_node(&NodeStatus::has_unreachable_segments)) {
    return make_error("{} is not running, and some segments have no reachable copy; {}", label,
                      remedy);
  }
  for (const CellSpec& cell : topology.cells) {
    if (std::ranges::any_of(place_catalog_shards(topology, cell), is_unreachable)) {
      return make_error(
          R"({} is not running, and a catalog shard of the cell "{}" has too few running )"
          "members with their data to count its segments; {}",
          label, cell.region, remedy);
    }
  }
  if (has_any_node(&NodeStatus::is_counting_segments)) {
    return make_error(
        "{} is not running, and the catalog is still counting the segments that have no "
        "reachable copy; retry later",
        label);
  }
  return {};
}

/// The added node may be the only store that can take the region-limited recordings of `node`,
/// which stays until it has copied them.
bool has_successor_in_region(const Topology& current, const Topology& target, NodeId node) {
  return std::ranges::any_of(target.list_nodes(), [&](NodeId other) {
    return !current.find_node(other) &&
           target.find_site(other.site)->region == current.find_site(node.site)->region;
  });
}

/// Refuses a removal that `validate_departure` would delay for the whole of a repair.
Result<void> validate_repair_progress(const Configuration& current, const Topology& target,
                                      const NetworkView& view) {
  for (const NodeId node : current.target.list_nodes()) {
    if (target.find_node(node) || !may_have_acknowledged_segments(current)) {
      continue;
    }
    if (const Result<void> result = validate_store_releases(current.topology, view); !result) {
      return result;
    }
    const std::optional<NodeStatus> status = view.find_node_status(node);
    const std::string label = current.target.format_node(node);
    if (!status) {
      if (const Result<void> result = validate_stopped_store(current.topology, node, view);
          !result) {
        return result;
      }
    } else if (status->is_repair_pending &&
               !has_successor_in_region(current.target, target, node)) {
      return make_error(
          "{} has segments without a copy in another region; remove it once its `zephyr status` "
          "shows `0 only in this region`, or to discard them, stop it and use `zephyr topology "
          "apply --force`",
          label);
    } else if (status->configuration_version < current.topology.version &&
               current.topology.version > 1) {
      return make_error("{} has not yet applied version {}; remove it once it has", label,
                        current.topology.version);
    }
  }
  return {};
}

/// Stored data and votes name a node by its site id and its index. Another host under that identity
/// would skip the removal of the first, which would also keep voting.
Result<void> validate_identities(const Topology& current, const Topology& target,
                                 const NetworkView& view) {
  for (const NodeId node : current.list_nodes()) {
    const NodeSpec* spec = target.find_node(node);
    const std::string& address = current.find_node(node)->backbone_address;
    // The local node may already reach it at the address of its own file.
    const NodeSpec* local_spec = view.get_topology().find_node(node);
    if (spec == nullptr || spec->backbone_address == address ||
        (local_spec != nullptr && spec->backbone_address == local_spec->backbone_address)) {
      continue;
    }
    const std::string& name = current.find_site(node.site)->name;
    if (const std::string& next_name = target.find_site(node.site)->name; next_name != name) {
      return make_error(
          R"(site "{0}" has id {1}, which is that of site "{2}", but other backbone addresses. To )"
          R"(replace "{2}", delete the id key of "{0}" or give it an unused id; to rename "{2}", )"
          "keep its addresses",
          next_name, std::to_underlying(node.site), name);
    }
    if (view.find_node_status(node)) {
      return make_error(
          "{0} runs at {1}, and the new topology gives it {2}; stop {0} first, or if both are "
          "addresses of its host, restart it with the new topology as its file",
          current.format_node(node), address, spec->backbone_address);
    }
  }
  return {};
}

bool is_site_running(const NetworkView& view, const SiteSpec& site) {
  return std::ranges::any_of(site.list_nodes(),
                             [&](NodeId node) { return view.find_node_status(node).has_value(); });
}

/// Maps each site of `sites` to the lowest one to which `links` connect it through `sites`.
std::map<SiteId, SiteId> compute_components(const std::set<SiteId>& sites,
                                            const std::vector<LinkSpec>& links) {
  std::multimap<SiteId, SiteId> neighbors;
  for (const LinkSpec& link : links) {
    neighbors.emplace(link.first, link.second);
    neighbors.emplace(link.second, link.first);
  }
  std::map<SiteId, SiteId> components;
  for (const SiteId root : sites) {
    for (std::vector stack{root}; !stack.empty();) {
      const SiteId site = stack.back();
      stack.pop_back();
      if (sites.contains(site) && components.emplace(site, root).second) {
        const auto [first, last] = neighbors.equal_range(site);
        std::transform(first, last, std::back_inserter(stack),
                       [](const auto& neighbor) { return neighbor.second; });
      }
    }
  }
  return components;
}

using SiteFilter = std::function<bool(const SiteSpec&)>;

/// Names two sites that `current` connects and `next` does not, considering only those of `filter`.
std::optional<std::string> find_disconnected_sites(const Topology& current, const Topology& next,
                                                   const SiteFilter& filter) {
  const auto compute_filtered_components = [&](const Topology& topology) {
    std::set<SiteId> sites;
    for (const SiteSpec& site : topology.sites) {
      if (filter(site)) {
        sites.insert(site.id);
      }
    }
    return compute_components(sites, topology.links);
  };
  const std::map<SiteId, SiteId> next_components = compute_filtered_components(next);
  std::map<SiteId, SiteId> first_sites;
  for (const auto& [site, component] : compute_filtered_components(current)) {
    if (!next_components.contains(site)) {
      continue;
    }
    const SiteId first = first_sites.try_emplace(component, site).first->second;
    if (next_components.at(first) != next_components.at(site)) {
      return fmt::format(R"("{}" and "{}")", next.find_site(first)->name,
                         next.find_site(site)->name);
    }
  }
  return std::nullopt;
}

/// Votes travel over the links, so no later change could join the parts again.
Result<void> validate_links(const Topology& current, const Topology& target) {
  if (const auto sites =
          find_disconnected_sites(current, target, [](const SiteSpec&) { return true; })) {
    return make_error("the new topology has no path between the sites {}; add a link", *sites);
  }
  return {};
}

Result<void> validate_nodes(const Topology& target, bool is_forced, const NetworkView& view) {
  const Topology& current = view.get_topology();
  for (const NodeId node : current.list_nodes()) {
    const std::optional<ProtocolVersion> version = view.find_protocol_version(node);
    if (version && *version < ProtocolVersion::release_0_4) {
      return make_error(
          "{} runs release 0.3.1, or is reached only through it; finish the upgrade before "
          "changing the topology",
          current.format_node(node));
    }
    if (version && !target.find_node(node) && (is_forced || node == view.get_local_node())) {
      return is_forced ? make_error("{} is running; --force only removes nodes that have stopped",
                                    current.format_node(node))
                       : make_error("the new topology lacks this node, {}; apply it at another",
                                    current.format_node(node));
    }
  }
  return validate_live_addresses(target, view);
}

/// Either of two sites lists recordings alone, so one that misses a change of the sites would omit
/// every later segment.
Result<void> validate_second_site(const Topology& current, const Topology& target, bool is_forced,
                                  const NetworkView& view) {
  if (!changes_two_sites(current, target)) {
    return {};
  }
  for (const SiteId site : list_catalog_sites(current)) {
    if (!view.find_node_status({site, 0}) && (!is_forced || target.find_site(site))) {
      return make_error(
          "{} is not running or is cut off, and would list incomplete recordings if it missed this "
          "change; start it, or if it will never run again, remove its site with `zephyr topology "
          "apply --force`",
          current.format_node({site, 0}));
    }
  }
  return {};
}

}  // namespace

bool changes_two_sites(const Topology& current, const Topology& target) {
  return list_catalog_sites(current).size() == 2 &&
         !std::ranges::is_permutation(current.sites, target.sites, {}, &SiteSpec::id,
                                      &SiteSpec::id);
}

Result<void> validate_change(const Configuration& current, const Topology& target, bool is_forced,
                             const NetworkView& view) {
  for (const Result<void>& result :
       {validate_nodes(target, is_forced, view),
        validate_identities(current.topology, target, view),
        validate_removed_stores(current, target, view),
        is_forced ? Result<void>() : validate_repair_progress(current, target, view),
        validate_second_site(current.topology, target, is_forced, view),
        validate_links(current.topology, target)}) {
    if (!result) {
      return result;
    }
  }
  return {};
}

Result<void> validate_running_paths(const Topology& current, const Topology& next,
                                    const NetworkView& view) {
  if (const auto sites = find_disconnected_sites(
          current, next, std::bind_front(is_site_running, std::cref(view)))) {
    return make_error(
        "the new topology connects the sites {} only through sites that are not running; start "
        "those while the present links exist",
        *sites);
  }
  return {};
}

Result<void> validate_departure(const Configuration& current, const NetworkView& view) {
  const Topology& topology = current.topology;
  bool has_running_node = false;
  for (const NodeId node : list_leaving_nodes(current)) {
    const std::optional<NodeStatus> status = view.find_node_status(node);
    has_running_node |= status.has_value();
    if (!may_have_acknowledged_segments(current) || (!status && current.is_forced)) {
      continue;
    }
    if (const Result<void> result = validate_store_releases(topology, view); !result) {
      return result;
    }
    if (!status) {
      if (const Result<void> result = validate_stopped_store(topology, node, view); !result) {
        return result;
      }
    } else if (status->configuration_version < current.target.version) {
      return make_error("{} has not yet stored version {}", topology.format_node(node),
                        current.target.version);
    } else if (status->is_repair_pending) {
      return make_error(
          "{} has publishers, or segments without a copy at a remaining node, which it copies if a "
          "store may take them; to discard them, stop it and use `zephyr topology apply --force`",
          topology.format_node(node));
    }
  }
  if (!has_running_node) {
    return {};
  }
  for (const NodeId node : current.target.list_nodes()) {
    if (view.find_node_status(node).value_or(NodeStatus{}).is_catalog_catching_up) {
      return make_error("they can have records until {} has caught up", topology.format_node(node));
    }
  }
  return validate_running_paths(topology, current.target, view);
}

}  // namespace zephyr
