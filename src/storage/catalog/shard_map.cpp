#include "storage/catalog/shard_map.h"

#include "topology/catalog_placement.h"

namespace zephyr::storage {

void encode_shard(const ShardId& id, const HolderSet& members, catalog_pb::Shard& output) {
  output.set_region(id.region);
  output.set_first_stream(std::to_underlying(id.first_stream));
  output.set_streams_after(UINT64_MAX - std::to_underlying(id.last_stream));
  encode_nodes(members, output.mutable_members());
}

ShardId decode_shard_id(const catalog_pb::Shard& shard) {
  return {shard.region(), StreamId{shard.first_stream()},
          StreamId{UINT64_MAX - shard.streams_after()}};
}

ShardMap::ShardMap(const Topology& topology) : cells_(topology) {
  // With fewer, one member is a read quorum, and would answer after the others have replaced it.
  constexpr size_t min_member_count = 3;
  const std::vector<SiteId> sites = list_catalog_sites(topology);
  const auto widen_members = [&](const std::vector<NodeId>& nodes) {
    HolderSet members;
    members.insert_all(nodes);
    for (const SiteId site : sites) {
      if (members.size() < min_member_count &&
          std::ranges::count(members, site, &NodeId::site) == 0) {
        members.insert({site, 0});
      }
    }
    return members;
  };
  for (const CellSpec& cell : cells_.get_cells()) {
    event_members_[cell.region] = widen_members(cell.members);
    const std::vector<std::vector<NodeId>> placement = place_catalog_shards(topology, cell);
    // The shard count is a power of two.
    const uint64_t last_offset = UINT64_MAX / placement.size();
    uint64_t first_stream = 0;
    for (const std::vector<NodeId>& nodes : placement) {
      shards_[{cell.region, StreamId{first_stream}, StreamId{first_stream + last_offset}}] =
          widen_members(nodes);
      first_stream += last_offset + 1;
    }
  }
}

std::map<ShardId, HolderSet>::const_iterator ShardMap::find_shard(const StreamName& name) const {
  return std::prev(shards_.upper_bound({cells_.get_home_cell(name).region, name.get_id()}));
}

}  // namespace zephyr::storage
