#include "topology/catalog_placement.h"

#include <algorithm>
#include <bit>

namespace zephyr {
namespace {

/// One node holds the replica of a region of smaller sites.
constexpr size_t min_spread_node_count = 8;
constexpr size_t max_catalog_width = 16;
/// Of two members, the registrar proposes the playlist positions.
constexpr size_t min_spread_member_count = 3;

}  // namespace

NodeIndex get_default_catalog_width(size_t node_count) {
  return node_count < min_spread_node_count
             ? 1
             : std::min(std::bit_floor(node_count), max_catalog_width);
}

NodeIndex get_catalog_width(const SiteSpec& site) {
  return site.catalog_width != 0 ? site.catalog_width
                                 : get_default_catalog_width(site.nodes.size());
}

std::vector<std::vector<NodeId>> place_catalog_shards(const Topology& topology,
                                                      const CellSpec& cell) {
  std::vector<size_t> widths;
  std::vector<size_t> next_widths;
  for (const NodeId member : cell.members) {
    const SiteSpec* site = topology.find_site(member.site);
    const bool is_spread = site != nullptr && cell.members.size() >= min_spread_member_count &&
                           std::ranges::none_of(cell.members, [&](NodeId other) {
                             return other.site == member.site && other < member;
                           });
    widths.push_back(is_spread ? get_catalog_width(*site) : 1);
    const bool has_next_width = is_spread && site->next_catalog_width != 0 &&
                                cell.members.size() == min_spread_member_count;
    next_widths.push_back(has_next_width ? site->next_catalog_width : widths.back());
  }
  std::vector<std::vector<NodeId>> shards(
      std::max(std::ranges::max(widths), std::ranges::max(next_widths)));
  const auto select_node = [&](NodeId member, size_t width, size_t shard) {
    const NodeId node{member.site, static_cast<NodeIndex>(shard * width / shards.size())};
    return width > 1 && std::ranges::count(cell.members, node) == 0 ? node : member;
  };
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    for (size_t member = 0; member < widths.size(); ++member) {
      shards[shard].push_back(select_node(cell.members[member], widths[member], shard));
    }
    for (size_t member = 0; member < widths.size(); ++member) {
      if (const NodeId successor = select_node(cell.members[member], next_widths[member], shard);
          successor != shards[shard][member]) {
        shards[shard].push_back(successor);
      }
    }
  }
  return shards;
}

std::vector<SiteId> list_catalog_sites(const Topology& topology) {
  std::vector<SiteId> sites;
  for (const SiteSpec& site : topology.sites) {
    if (!site.is_outside_catalog) {
      sites.push_back(site.id);
    }
  }
  std::ranges::sort(sites);
  return sites;
}

}  // namespace zephyr
