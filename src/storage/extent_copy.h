#pragma once

#include "storage/extent_verification.h"
#include "storage/store_selector.h"

namespace zephyr::storage {

struct CopyRequest {
  ExtentId id;
  SegmentSet segments;
  /// The target is outside the region of this store.
  std::optional<NodeId> other_copy;
  /// The answers of the holders, which are the preferred targets unless they are evicting.
  CopyList holders;
  /// Never chosen.
  HolderSet failed_stores;
  /// From the catalog. Those of `segments` get the target as a holder before the first copy, so
  /// that a listing finds the copies even if this node fails just after them.
  CatalogEntries entries;
  /// Another store must keep recordings this many times as old, if it has no free space.
  double age_factor = 1;
  /// If every eligible store refuses, one whose `retention_age` has passed takes the copies, and
  /// counts their minimum age from 0.
  bool can_reset_age = false;
};

enum class CopyOutcome : uint8_t {
  copied,
  /// A store has failed or has not answered; others may remain.
  failed,
  /// The retention of every eligible store excludes the extent.
  refused,
  /// No eligible store is reachable and writable, apart from `CopyRequest::failed_stores`.
  no_store,
};

struct CopyResult {
  CopyOutcome outcome = CopyOutcome::copied;
  /// The store to which segments were sent.
  std::optional<NodeId> target;
  /// Includes those of the request.
  HolderSet failed_stores;
  uint32_t copied_count = 0;
};

/// Copies the local `segments` of an extent to one other store. The next `verify_extent` confirms
/// the copies. `callback` may run before the function returns.
void copy_extent(StorageContext& context, SegmentStore& store, StoreSelector& selector,
                 CopyRequest request, std::function<void(const CopyResult&, TimePoint)> callback,
                 TimePoint now);

}  // namespace zephyr::storage
