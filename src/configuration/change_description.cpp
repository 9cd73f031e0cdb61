#include "configuration/change_description.h"

#include <fmt/format.h>

#include <algorithm>

#include "configuration/change_planner.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

/// Maps the name of each part of `topology`, such as "link sin-fra", to its values.
std::map<std::string, std::string> describe_parts(const Topology& topology) {
  const auto format_drain = [](bool is_drained) { return is_drained ? ", drained" : ""; };
  std::map<std::string, std::string> parts;
  for (const SiteSpec& site : topology.sites) {
    parts["site " + site.name] =
        fmt::format("id {}, region {}, at {}, {}{}", std::to_underlying(site.id), site.region,
                    site.latitude, site.longitude, format_drain(site.is_drained));
    for (const NodeId node : site.list_nodes()) {
      const NodeSpec& spec = site.nodes[node.index];
      std::vector addresses{spec.backbone_address, spec.native_address, spec.rtmp_url,
                            spec.http_url};
      std::erase(addresses, "");
      parts["node " + topology.format_node(node)] = fmt::format("{}", fmt::join(addresses, ", "));
    }
  }
  for (const LinkSpec& link : topology.links) {
    const auto [first, second] =
        std::minmax(topology.find_site(link.first)->name, topology.find_site(link.second)->name);
    parts[fmt::format("link {}-{}", first, second)] =
        fmt::format("{} Mbit/s{}", link.capacity_mbps, format_drain(link.is_drained));
  }
  for (const CellSpec& cell : topology.cells) {
    std::set<std::string> labels;
    for (const NodeId member : cell.members) {
      labels.insert(topology.format_node(member));
    }
    parts["cell " + cell.region] = fmt::format("{}", fmt::join(labels, ", "));
  }
  return parts;
}

}  // namespace

std::vector<std::string> describe_differences(const Topology& current, const Topology& target) {
  std::map<std::string, std::string> current_parts = describe_parts(current);
  std::vector<std::string> lines;
  for (const auto& [name, values] : describe_parts(target)) {
    const auto part = current_parts.extract(name);
    if (!part) {
      lines.push_back(fmt::format("add {}: {}", name, values));
    } else if (part.mapped() != values) {
      lines.push_back(fmt::format("change {}: {} (was {})", name, values, part.mapped()));
    }
  }
  for (const auto& [name, values] : current_parts) {
    lines.push_back("remove " + name);
  }
  return lines;
}

std::vector<std::string> describe_steps(const Topology& current, const Configuration& next) {
  const Topology& target = next.target;
  std::vector<std::string> lines;
  for (size_t index = 0; index < target.cells.size(); ++index) {
    const CellSpec& target_cell = target.cells[index];
    const bool is_added = index >= current.cells.size();
    if (is_added) {
      lines.push_back(
          fmt::format("cell {0}: import the names {0}.* from the other cells", target_cell.region));
    } else if (next.topology.cells[index].term != current.cells[index].term) {
      lines.push_back(
          fmt::format("cell {}: rebuild it, which ends its broadcasts", target_cell.region));
      continue;
    }
    // An announced change has not added its cells yet.
    if (index >= next.topology.cells.size()) {
      continue;
    }
    for (CellSpec cell = next.topology.cells[index];
         !std::ranges::is_permutation(cell.members, target_cell.members);) {
      const CellSpec step = select_cell_step(cell, target_cell, /*do_all_members_vote=*/true);
      std::vector<std::string> changes;
      if (!is_cell_member(cell, step.members.back())) {
        changes.push_back("add " + target.format_node(step.members.back()));
      }
      for (const NodeId member : cell.members) {
        if (!is_cell_member(step, member)) {
          changes.push_back("remove " + current.format_node(member));
        }
      }
      lines.push_back(
          fmt::format("cell {}: {}{}", cell.region, fmt::join(changes, ", "),
                      is_single_step(cell, step) ? "" : " (pauses its streams for 3 s)"));
      cell = step;
    }
  }
  if (!std::ranges::all_of(current.list_nodes(),
                           [&](NodeId node) { return target.find_node(node) != nullptr; })) {
    lines.emplace_back(
        "repair copies the segments of the removed nodes; keep their disks until `zephyr status` "
        "shows `0 only in this region` on every node");
  }
  return lines;
}

}  // namespace zephyr
