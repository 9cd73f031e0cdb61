#include "storage/catalog/shard_map.h"

#include <set>

namespace zephyr::storage {

ShardMap::ShardMap(const Topology& topology) : cells_(topology) {
  // With fewer, one member is a read quorum, and would answer after the others have replaced it.
  constexpr size_t min_member_count = 3;
  std::set<SiteId> sites;
  for (const SiteSpec& site : topology.sites) {
    sites.insert(site.id);
  }
  for (const CellSpec& cell : cells_.get_cells()) {
    HolderSet& members = shards_[cell.region];
    members.insert_all(cell.members);
    for (const SiteId site : sites) {
      if (members.size() < min_member_count &&
          std::ranges::count(members, site, &NodeId::site) == 0) {
        members.insert({site, 0});
      }
    }
  }
}

}  // namespace zephyr::storage
