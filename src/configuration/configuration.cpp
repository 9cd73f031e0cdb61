#include "configuration/configuration.h"

#include <algorithm>

#include "topology/cell_map.h"

namespace zephyr {

Configuration create_configuration(Topology topology, uint64_t deployment_id, SiteIds known_ids) {
  const CellMap cells(topology);
  topology.cells.assign(cells.get_cells().begin(), cells.get_cells().end());
  topology.version = 1;
  add_site_ids(topology, known_ids);
  Configuration configuration{deployment_id, topology, topology, std::move(known_ids)};
  configuration.voters = select_voters(configuration, nullptr);
  return configuration;
}

std::vector<NodeId> list_leaving_nodes(const Configuration& configuration) {
  std::vector<NodeId> nodes = configuration.topology.list_nodes();
  std::erase_if(nodes,
                [&](NodeId node) { return configuration.target.find_node(node) != nullptr; });
  return nodes;
}

Topology normalize_topology(Topology topology) {
  std::ranges::sort(topology.sites, {}, &SiteSpec::id);
  for (LinkSpec& link : topology.links) {
    if (link.second < link.first) {
      std::swap(link.first, link.second);
    }
  }
  std::ranges::sort(topology.links, {},
                    [](const LinkSpec& link) { return std::pair(link.first, link.second); });
  for (CellSpec& cell : topology.cells) {
    cell = {.region = cell.region, .members = cell.members};
    std::ranges::sort(cell.members);
  }
  std::ranges::sort(topology.cells, {}, &CellSpec::region);
  topology.version = 1;
  topology.leaving_nodes.clear();
  topology.renamed_regions.clear();
  return topology;
}

bool has_same_content(const Topology& first, const Topology& second) {
  return normalize_topology(first) == normalize_topology(second);
}

void copy_backbone_addresses(const Topology& source, Topology& topology) {
  for (SiteSpec& site : topology.sites) {
    if (const SiteSpec* source_site = source.find_site(site.name)) {
      for (size_t index = 0; index < std::min(site.nodes.size(), source_site->nodes.size());
           ++index) {
        site.nodes[index].backbone_address = source_site->nodes[index].backbone_address;
      }
    }
  }
}

std::vector<Voter> select_voters(const Configuration& configuration, const NetworkView* view) {
  struct Candidate {
    bool is_down = false;
    /// The number of voters already chosen in the candidate's region.
    size_t region_voter_count = 0;
    bool is_without_registrar = false;
    NodeId node;
    BootId boot_id{};

    auto operator<=>(const Candidate&) const = default;
  };
  const Topology& target = configuration.target;
  std::vector<Candidate> candidates;
  for (const NodeId node : target.list_nodes()) {
    const std::optional<NodeStatus> status = view ? view->find_node_status(node) : std::nullopt;
    if (!view || status || std::ranges::count(configuration.voters, node, &Voter::node) != 0) {
      const bool is_registrar = std::ranges::any_of(
          target.cells, [&](const CellSpec& cell) { return is_cell_member(cell, node); });
      candidates.push_back({.is_down = !status,
                            .is_without_registrar = !is_registrar,
                            .node = node,
                            .boot_id = status ? status->boot_id : BootId{}});
    }
  }
  std::vector<Voter> voters;
  while (!candidates.empty() && voters.size() < max_voter_count) {
    const Candidate chosen = std::ranges::min(candidates);
    voters.push_back({chosen.node, chosen.boot_id});
    std::erase_if(candidates,
                  [&](const Candidate& other) { return other.node.site == chosen.node.site; });
    const std::string& region = target.find_site(chosen.node.site)->region;
    for (Candidate& other : candidates) {
      other.region_voter_count += target.find_site(other.node.site)->region == region ? 1 : 0;
    }
  }
  // Two voters would need each other, and tolerate no more failures than one.
  if (voters.size() == 2) {
    voters.pop_back();
  }
  return voters;
}

void add_site_ids(const Topology& topology, SiteIds& ids) {
  std::erase_if(ids, [&](const auto& site) { return topology.find_site(site.second) != nullptr; });
  for (const SiteSpec& site : topology.sites) {
    ids[site.name] = site.id;
  }
}

}  // namespace zephyr
