#pragma once

#include "storage/index_client.h"

namespace zephyr::storage {

/// What the stores answered to the listing of one stream.
struct StoreAnswers {
  absl::btree_map<ExtentId, SegmentSet> listed_segments;
  /// The stores that were asked and did not answer.
  HolderSet silent_stores;
  /// The union of the answering stores' results of `find_departed_pair`.
  HolderSet departed_stores;
};

/// Returns two absent stores in different regions that left this node's view together, or an empty
/// set. A node that has started since then learns of a partition from this.
[[nodiscard]] HolderSet find_departed_pair(const StorageContext& context, TimePoint now);

/// Returns silent stores that may hide segments which `answers` lacks, or an empty set if the
/// listing can be served. Stores whose copies repair has replaced hide nothing.
[[nodiscard]] HolderSet find_hiding_stores(const StorageContext& context,
                                           const ExtentLookup& lookup, const StoreAnswers& answers,
                                           TimePoint now);

}  // namespace zephyr::storage
