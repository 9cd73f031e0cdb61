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
  OrderHints hints;
  /// The entries that were read after `answers`, which may therefore lack their copies.
  absl::btree_set<SegmentId> later_ids;
  /// The catalog is not the only source, because it has no quorum or because a store has copies
  /// that it cannot verify. The stores' copies then count as entries, and no position is committed.
  bool is_provisional = false;
  /// The entries are not known to be all that were acknowledged.
  bool is_partial = false;
  /// No broadcast from this generation on is finished, whatever the order says.
  uint64_t sealed_generation_end = UINT64_MAX;
};

/// Release 0.4.0 seals a broadcast at the first listing after its end, and reopens none.
bool has_node_before_release_0_5(const StorageContext& context);

/// The registrars say whether a broadcast runs. It has ended if a quorum of them has no session for
/// it, or if it has a seal or a successor, and no reachable ingest node has segments of it to
/// store.
OrderHints derive_order_hints(const StorageContext& context, const ListingState& listing);

/// Turns `listing.catalog.record` and its order into the answer, after raising the record's trim
/// point to that of a committed order.
SegmentsListed build_listing_result(const StorageContext& context, ListingState& listing,
                                    TimePoint now);

/// The silent stores that may have segments of an older release of which the catalog knows nothing.
HolderSet find_hiding_stores(const StorageContext& context, const ListingState& listing);

/// The salvaged copies that may be segments or parts of a payload: the catalog was rebuilt from the
/// stores since their generation, so it can neither confirm nor refute them.
std::vector<SegmentId> list_doubtful_ids(const ListingState& listing);

/// For a request with `requires_deletion_check`.
Error describe_unknown_deletions(const StreamName& name);

Error describe_silent_nodes(const StorageContext& context, const StreamName& name,
                            const HolderSet& nodes);

}  // namespace zephyr::storage
