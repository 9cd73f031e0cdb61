#pragma once

#include <map>

#include "storage/catalog/catalog_codec.h"
#include "topology/cell_map.h"

namespace zephyr::storage {

/// The streams of a cell that have the ids from `first_stream` to `last_stream`.
struct ShardId {
  std::string region;
  StreamId first_stream{};
  StreamId last_stream{UINT64_MAX};

  [[nodiscard]] bool contains(StreamId stream) const {
    return first_stream <= stream && stream <= last_stream;
  }

  auto operator<=>(const ShardId&) const = default;
};

void encode_shard(const ShardId& id, const HolderSet& members, catalog_pb::Shard& output);
ShardId decode_shard_id(const catalog_pb::Shard& shard);

inline size_t get_write_quorum_size(size_t member_count) {
  return member_count / 2 + 1;
}

/// The fewest members that intersect every write quorum: one of two, two of three.
inline size_t get_read_quorum_size(size_t member_count) {
  return member_count - get_write_quorum_size(member_count) + 1;
}

/// A member of release f418d12 stores nothing, and catches up with the upgraded members before its
/// first vote. So if these are fewer than `quorum_size`, all of them together take its place.
inline size_t exclude_older_members(size_t quorum_size, size_t member_count, size_t older_count) {
  return std::clamp<size_t>(member_count - older_count, 1, quorum_size);
}

/// Maps stream names to the members of their catalog shards. A pure function of the topology.
///
/// See `place_catalog_shards`. A cell of fewer than three is widened by nodes of other sites.
class ShardMap {
 public:
  explicit ShardMap(const Topology& topology);

  [[nodiscard]] const ShardId& get_shard(const StreamName& name) const {
    return find_shard(name)->first;
  }
  [[nodiscard]] const HolderSet& get_members(const StreamName& name) const {
    return find_shard(name)->second;
  }
  [[nodiscard]] const CellMap& get_cells() const { return cells_; }
  /// The `CellMap::get_cell_mask` of the cell of the shard `id`, which must exist.
  [[nodiscard]] uint64_t get_cell_mask(const ShardId& id) const {
    return cells_.get_cell_mask(
        *std::ranges::find(cells_.get_cells(), id.region, &CellSpec::region));
  }
  [[nodiscard]] const std::map<ShardId, HolderSet>& get_shards() const { return shards_; }
  /// By region: the holders of its event log, which are its cell's members, widened likewise.
  [[nodiscard]] const std::map<std::string, HolderSet>& get_event_members() const {
    return event_members_;
  }
  /// Two maps with the same digest and shards assign each name to the same one.
  [[nodiscard]] uint64_t get_region_digest() const { return cells_.get_region_digest(); }

 private:
  [[nodiscard]] std::map<ShardId, HolderSet>::const_iterator find_shard(
      const StreamName& name) const;

  CellMap cells_;
  std::map<ShardId, HolderSet> shards_;
  std::map<std::string, HolderSet> event_members_;
};

}  // namespace zephyr::storage
