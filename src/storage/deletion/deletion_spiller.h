#pragma once

#include "storage/catalog/catalog_table.h"
#include "storage/recorder.h"
#include "storage/trim_point_cache.h"

namespace zephyr::storage {

/// Keeps a store's trim points and the node's `DeletionFence` within their limits. The oldest trim
/// points move to the node's catalog database, from which members that catch up read them too. The
/// fence keeps the streams that the node records, and leaves the others to the catalog.
class DeletionSpiller {
 public:
  DeletionSpiller(StorageContext& context, TrimPointCache& trim_points, CatalogTable& table,
                  const Recorder& recorder, TimePoint now);

 private:
  void schedule_batch(bool has_excess, TimePoint now);
  void start_batch(TimePoint now);
  /// Returns whether the fence exceeded its limit.
  bool erase_excess_fences();

  StorageContext& context_;
  TrimPointCache& trim_points_;
  CatalogTable& table_;
  const Recorder& recorder_;
};

}  // namespace zephyr::storage
