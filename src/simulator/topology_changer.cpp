#include "simulator/topology_changer.h"

#include <spdlog/spdlog.h>

namespace zephyr {

const Configuration* TopologyChanger::find_configuration(NodeId node) const {
  const NodeCore* core = simulation_.find_core(node);
  return core ? core->get_configuration().get_local().find_configuration() : nullptr;
}

void TopologyChanger::change_topology() {
  const NodeId node = random_.draw_element(nodes_);
  const Configuration* configuration = find_configuration(node);
  if (configuration == nullptr || simulation_.is_paused(node)) {
    return;
  }
  Topology topology = configuration->target;
  const size_t cell_index = random_.draw_index(topology.cells.size());
  CellSpec& cell = topology.cells[cell_index];
  const NodeId newcomer = random_.draw_element(nodes_);
  // One site may lose its disks, so no step may give it two members.
  if (std::ranges::is_permutation(cell.members,
                                  configuration->topology.cells[cell_index].members) &&
      cell.members.size() > 1 && !is_cell_member(cell, newcomer)) {
    const auto member = std::ranges::find(cell.members, newcomer.site, &NodeId::site);
    (member != cell.members.end() ? *member
                                  : cell.members[random_.draw_index(cell.members.size())]) =
        newcomer;
    spdlog::info("{:.3f} s: {} asks that the cell of {} has {}", to_seconds(simulation_.get_time()),
                 topology.format_node(node), cell.region, format_cell(cell, topology));
  } else {
    topology.links[random_.draw_index(topology.links.size())].capacity_mbps += 1;
  }
  if (random_.draw_chance(50)) {
    simulation_.apply_topology(node, topology);
  } else {
    // A refusal of a stale file is a valid outcome.
    std::ignore = simulation_.reload_topology(node, topology);
  }
}

void TopologyChanger::check_documents() {
  for (const NodeId node : nodes_) {
    const Configuration* configuration = find_configuration(node);
    if (configuration == nullptr) {
      continue;
    }
    const uint64_t version = configuration->topology.version;
    if (documents_.try_emplace(version, *configuration).first->second != *configuration) {
      throw_error("configuration: {} has another version {} than an earlier node",
                  configuration->topology.format_node(node), version);
    }
  }
}

std::optional<std::string> TopologyChanger::find_unfinished_change() const {
  for (const NodeId node : nodes_) {
    const Configuration* configuration = find_configuration(node);
    if (configuration == nullptr || configuration->topology.version <= get_commit_count() ||
        !has_same_content(configuration->topology, configuration->target) ||
        !configuration->recovering_members.empty()) {
      return fmt::format("node {}/{} has not completed version {} of the configuration",
                         std::to_underlying(node.site), node.index, get_commit_count() + 1);
    }
  }
  return std::nullopt;
}

size_t TopologyChanger::get_commit_count() const {
  return documents_.empty() ? 0 : documents_.rbegin()->first - 1;
}

}  // namespace zephyr
