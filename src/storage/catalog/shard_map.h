#pragma once

#include <map>

#include "storage/extent.h"
#include "topology/cell_map.h"

namespace zephyr::storage {

/// The region of a shard's cell.
using ShardId = std::string;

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
/// A shard has the members of its region's cell, so a running deployment changes one member at a
/// time. A cell of fewer than three is widened by nodes of other sites.
class ShardMap {
 public:
  explicit ShardMap(const Topology& topology);

  [[nodiscard]] const ShardId& get_shard(const StreamName& name) const {
    return cells_.get_home_cell(name).region;
  }
  [[nodiscard]] const HolderSet& get_members(const StreamName& name) const {
    return shards_.at(get_shard(name));
  }
  [[nodiscard]] const std::map<ShardId, HolderSet>& get_shards() const { return shards_; }
  /// Two maps with the same digest and shards assign each name to the same one.
  [[nodiscard]] uint64_t get_region_digest() const { return cells_.get_region_digest(); }

 private:
  CellMap cells_;
  std::map<ShardId, HolderSet> shards_;
};

}  // namespace zephyr::storage
