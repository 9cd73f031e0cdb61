#pragma once

#include "storage/catalog/segment_order.h"
#include "storage/session_lookup.h"
#include "storage/store_probe.h"

namespace zephyr::storage {

/// All that one listing has learned.
struct ListingState {
  ListSegments request;
  CatalogRead catalog;
  SessionLookup session;
  StoreAnswers answers;
  /// The entries that were read after `answers`, which may therefore lack their copies.
  absl::btree_set<SegmentId> later_ids;
  /// The catalog is not the only source, because it has no quorum or because an older release
  /// records beside it. The stores' copies then count as entries, and nothing is committed.
  bool is_provisional = false;
  /// The entries are not known to be all that were acknowledged.
  bool is_partial = false;
};

/// A broadcast has ended once no ingest node records it and it is sealed, has a successor, or is
/// denied by a quorum of the registrars. A partial listing needs only the first.
OrderHints derive_order_hints(const StorageContext& context, const ListingState& listing);

/// Turns `listing.catalog.record` and its order into the answer.
SegmentsListed build_listing_result(const StorageContext& context, const ListingState& listing,
                                    TimePoint now);

/// The silent stores that may have segments of an older release of which the catalog knows nothing.
HolderSet find_hiding_stores(const StorageContext& context, const ListingState& listing);

Error describe_silent_nodes(const StorageContext& context, const StreamName& name,
                            const HolderSet& nodes);

}  // namespace zephyr::storage
