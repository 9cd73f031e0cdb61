#pragma once

#include "storage/catalog/catalog_table.h"

namespace zephyr::storage {

/// Moves the extent index of releases up to f418d12 into `table`. Each segment that the index marks
/// becomes a gap, which the stores' inventories then fill; what remains is lost. An extent without
/// marks adds its holders to `Broadcast::unverified_holders`. The keys of a stream are erased in
/// the commit that writes its entries, so a crash repeats only the rest. Returns whether there was
/// an index.
bool migrate_extent_index(StorageContext& context, CatalogTable& table, TimePoint now);

}  // namespace zephyr::storage
