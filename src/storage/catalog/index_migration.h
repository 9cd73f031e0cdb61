#pragma once

#include "storage/catalog/catalog_table.h"

namespace zephyr::storage {

/// Moves the extent index of releases up to f418d12 into `table`. Each segment that the index marks
/// becomes a gap, which the stores' inventories then fill; what remains is lost. An extent without
/// marks adds its holders to `Broadcast::unverified_holders`. The index is erased once the
/// table has synced it, so a crash only repeats the merge. Returns whether there was an index.
bool migrate_extent_index(StorageContext& context, CatalogTable& table, TimePoint now);

}  // namespace zephyr::storage
