#pragma once

#include "base/stream_name.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

using ExtentRead = std::shared_ptr<const CatalogRead>;

/// Reads extents of the catalog for fetches, and keeps those with a quorum for a short time.
class ExtentCache {
 public:
  using Callback = std::function<void(const ExtentRead& read, TimePoint now)>;

  explicit ExtentCache(StorageContext& context) : context_(context) {}

  /// The result is from a read that starts after this call.
  void read_extent(const StreamName& name, const ExtentId& id, Callback callback, TimePoint now);
  /// Null unless a cached read has bytes for `id`.
  [[nodiscard]] ExtentRead find_entry(const StreamName& name, const SegmentId& id) const;

 private:
  using Key = std::pair<ExtentId, std::string>;

  StorageContext& context_;
  absl::btree_map<Key, ExtentRead> reads_;
};

}  // namespace zephyr::storage
