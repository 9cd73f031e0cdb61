#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/storage_context.h"

namespace zephyr::storage {

/// Which stores have reported which segments of a stream.
class CopyTable {
 public:
  void add_copies(const StorageContext& context, const RegionLimit& limit, NodeId store,
                  const ExtentId& id, const SegmentSet& segments) {
    Extent& extent = extents_[id];
    segment_count_ += (segments & ~extent.segments).count();
    extent.segments |= segments;
    auto own = std::ranges::find(extent.stores, store, &std::pair<NodeId, SegmentSet>::first);
    if (own == extent.stores.end()) {
      own = extent.stores.emplace(own, store, SegmentSet());
    }
    own->second |= segments;
    for (const auto& [other, other_segments] : extent.stores) {
      if (other != store && context.are_independent(limit, store, other)) {
        extent.durable_segments |= segments & other_segments;
      }
    }
  }

  [[nodiscard]] size_t size() const { return segment_count_; }
  [[nodiscard]] bool empty() const { return segment_count_ == 0; }
  [[nodiscard]] bool contains(const SegmentId& id) const {
    return has_segment(&Extent::segments, id);
  }
  /// Two independent stores have the segment.
  [[nodiscard]] bool is_durable(const SegmentId& id) const {
    return has_segment(&Extent::durable_segments, id);
  }

 private:
  struct Extent {
    SegmentSet segments;
    SegmentSet durable_segments;
    std::vector<std::pair<NodeId, SegmentSet>> stores;
  };

  [[nodiscard]] bool has_segment(SegmentSet Extent::* segments, const SegmentId& id) const {
    const auto extent = extents_.find(get_extent_id(id));
    return extent != extents_.end() &&
           (extent->second.*segments).test(get_segment_offset(id.index));
  }

  absl::flat_hash_map<ExtentId, Extent> extents_;
  size_t segment_count_ = 0;
};

}  // namespace zephyr::storage
