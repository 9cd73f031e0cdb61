#pragma once

#include <map>

#include "storage/extent.h"
#include "topology/cell_map.h"

namespace zephyr::storage {

/// Each region's streams are divided into this many shards.
inline constexpr uint32_t buckets_per_region = 16;
/// A bucket is a range of this many stream ids.
inline constexpr uint64_t streams_per_bucket = UINT64_MAX / buckets_per_region + 1;

struct ShardId {
  std::string region;
  uint32_t bucket = 0;

  auto operator<=>(const ShardId&) const = default;
};

inline uint32_t get_bucket(StreamId stream) {
  return std::to_underlying(stream) / streams_per_bucket;
}

inline size_t get_write_quorum_size(size_t member_count) {
  return member_count / 2 + 1;
}

/// The fewest members that intersect every write quorum: one of two, two of three.
inline size_t get_read_quorum_size(size_t member_count) {
  return member_count - get_write_quorum_size(member_count) + 1;
}

/// Maps stream names to the members of their catalog shards. A pure function of the topology.
///
/// A shard has one node in each site of its region's cell, so a stream that can be published can be
/// committed, and the load spreads over all nodes of those sites. A cell of one member is widened
/// to a second site, or else to three nodes of the only site.
class ShardMap {
 public:
  explicit ShardMap(const Topology& topology);

  [[nodiscard]] ShardId get_shard(const StreamName& name) const {
    return {cells_.get_home_cell(name).region, get_bucket(name.get_id())};
  }
  [[nodiscard]] const HolderSet& get_members(const StreamName& name) const {
    return shards_.at(get_shard(name));
  }
  [[nodiscard]] const std::map<ShardId, HolderSet>& get_shards() const { return shards_; }
  /// Two maps with the same digest assign each name to the same `ShardId`.
  [[nodiscard]] uint64_t get_region_digest() const { return cells_.get_region_digest(); }

 private:
  CellMap cells_;
  std::map<ShardId, HolderSet> shards_;
};

}  // namespace zephyr::storage
