#include "storage/catalog/shard_map.h"

namespace zephyr::storage {

ShardMap::ShardMap(const Topology& topology) : cells_(topology) {
  for (const CellSpec& cell : cells_.get_cells()) {
    HolderSet& members = shards_[cell.region];
    members.insert_all(cell.members);
    if (members.size() == 1) {
      const SiteId member_site = members.begin()->site;
      const auto other = std::ranges::min_element(topology.sites, {}, [&](const SiteSpec& site) {
        return std::pair(site.id == member_site, site.id);
      });
      if (other->id != member_site) {
        members.insert({other->id, 0});
      }
    }
  }
}

}  // namespace zephyr::storage
