#include "relay/core/catalog_health.h"

#include <algorithm>

#include "storage/catalog/shard_map.h"
#include "storage/recording_mode.h"

namespace zephyr {

CatalogHealth assess_catalog_health(const NetworkView& view) {
  CatalogHealth health;
  if (!storage::has_two_regions(view.get_topology())) {
    return health;
  }
  const storage::ShardMap map(view.get_topology());
  const NodeId local_node = view.get_local_node();
  bool has_healthy_shard = false;
  for (const auto& [id, members] : map.get_shards()) {
    const uint64_t mask = map.get_cell_mask(id);
    const auto is_voting = [&](NodeId member) {
      const std::optional<NodeStatus> status = view.find_node_status(member);
      return status && (status->unrecovered_catalog_mask & mask) == 0;
    };
    const bool has_quorum = std::cmp_greater_equal(std::ranges::count_if(members, is_voting),
                                                   storage::get_write_quorum_size(members.size()));
    if (!has_quorum) {
      health.regions_without_quorum.insert(id.region);
    }
    if (has_quorum || members.size() <= 2) {
      has_healthy_shard = true;
    } else if (members.contains(local_node) && !is_voting(local_node)) {
      health.fails_health_check = true;
    }
  }
  health.fails_health_check |= !has_healthy_shard;
  return health;
}

}  // namespace zephyr
