#include "storage/catalog/shard_map.h"

namespace zephyr::storage {
namespace {

constexpr size_t single_site_member_count = 3;

/// The site of each member. A site that occurs twice has two members.
std::vector<SiteId> list_member_sites(const Topology& topology, const CellSpec& cell) {
  std::vector<SiteId> sites;
  sites.reserve(cell.members.size());
  for (const NodeId member : cell.members) {
    sites.push_back(member.site);
  }
  if (sites.size() != 1) {
    return sites;
  }
  const auto other = std::ranges::min_element(topology.sites, {}, [&](const SiteSpec& site) {
    return std::pair(site.id == sites.front(), site.id);
  });
  sites.resize(other->id == sites.front() ? single_site_member_count : 2, other->id);
  return sites;
}

/// Rendezvous hashing, so a node that is added to a site takes over only its own share.
HolderSet select_members(const Topology& topology, std::span<const SiteId> sites, uint32_t bucket) {
  HolderSet members;
  for (const SiteId site : sites) {
    const SiteSpec* spec = topology.find_site(site);
    std::vector<NodeId> nodes =
        spec == nullptr ? std::vector<NodeId>{{site, 0}} : spec->list_nodes();
    std::erase_if(nodes, [&](NodeId node) { return members.contains(node); });
    if (!nodes.empty()) {
      members.insert(*std::ranges::max_element(nodes, {}, [&](NodeId node) {
        return mix_bits(uint64_t{bucket} << 32 | pack_node_id(node));
      }));
    }
  }
  return members;
}

}  // namespace

ShardMap::ShardMap(const Topology& topology) : cells_(topology) {
  for (const CellSpec& cell : cells_.get_cells()) {
    const std::vector<SiteId> sites = list_member_sites(topology, cell);
    for (uint32_t bucket = 0; bucket < buckets_per_region; ++bucket) {
      shards_[{cell.region, bucket}] = select_members(topology, sites, bucket);
    }
  }
}

}  // namespace zephyr::storage
