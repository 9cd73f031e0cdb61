#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/ids.h"
#include "base/key_value_store.h"

namespace zephyr::storage {

/// The names of the regions that may store a broadcast, ascending. Empty for no limit.
using RegionLimit = std::vector<std::string>;
inline const RegionLimit no_region_limit;

/// The copies are then at two sites. No such segment is acknowledged or listed as durable.
inline bool is_single_region(const RegionLimit& limit) {
  return limit.size() == 1;
}

/// Of two sessions' limits, keeps the one with fewer regions. An intersection could be empty.
void merge_region_limit(RegionLimit& limit, const RegionLimit& other);

/// The limits of the broadcasts that this node records or stores, on disk. Each copy of a segment
/// brings its limit, so repair obeys it without the catalog. The functions use the stream and the
/// generation of `id`.
class RegionLimitTable {
 public:
  explicit RegionLimitTable(KeyValueStore& metadata);

  void merge_limit(const SegmentId& id, const RegionLimit& limit);
  [[nodiscard]] const RegionLimit& get_limit(const SegmentId& id) const;
  /// Erases the limits that have been unused at the previous call too, and not merged since.
  /// Visits `max_count` from `first_id` on, and returns the next id unless that was the last.
  std::optional<SegmentId> erase_unused_limits(const std::function<bool(const SegmentId&)>& is_used,
                                               const SegmentId& first_id, size_t max_count);

 private:
  struct Entry {
    RegionLimit limit;
    bool is_unused = false;
  };

  KeyValueStore& metadata_;
  /// By the first id of the generation.
  absl::btree_map<SegmentId, Entry> entries_;
};

}  // namespace zephyr::storage
