#pragma once

#include "storage/index_client.h"
#include "storage/repair_reports.h"

namespace zephyr::storage {

/// What the stores answered to the listing of one stream.
struct StoreAnswers {
  StreamId stream{};
  SegmentsByExtent listed_segments;
  /// The extents for which a store has a tombstone.
  absl::btree_set<ExtentId> deleted_extents;
  /// See `UptimeClock::get_total_uptime`; 0 for a store of an older release.
  absl::btree_map<NodeId, Duration> total_uptimes;
  /// The stores that may have stored listed segments under another node id, each with the ids
  /// outside the topology that it has not had.
  absl::btree_map<NodeId, HolderSet> renumbered_stores;
  /// The stores that were asked and did not answer.
  HolderSet silent_stores;
  /// Without a quorum: the absent nodes that an answering store has ever seen.
  HolderSet departed_nodes;
  /// Without a quorum: the absent stores that may have recorded before a second region was added.
  HolderSet single_region_stores;
  /// Without a quorum: for each answering store that has lost its disk, the stores that may have
  /// the only copies of its former segments.
  absl::btree_map<NodeId, HolderSet> unconfirmed_stores;
  /// For a key and a store of `unconfirmed_stores`: those segments, if that store has named them.
  absl::btree_map<std::pair<NodeId, NodeId>, SegmentsByExtent> dependent_segments;
  /// Without a quorum: the corrupt or unreadable copies of each answering store.
  absl::btree_map<NodeId, SegmentsByExtent> suspect_segments;
};

struct ListingCheck {
  /// If not empty, the listing fails, because these silent stores may have segments that it lacks.
  HolderSet hiding_stores;
  /// The unexpired segments that no store has listed, although the index marks them or a store has
  /// a suspect copy. In id order.
  std::vector<SegmentId> missing_segments;
  /// The silent holders of `missing_segments` that have not been absent for `replacement_delay`.
  HolderSet awaited_stores;
  /// See `SegmentsListed::is_partial`.
  bool is_partial = false;
};

/// Compares `answers` with the marks of `lookup` and, if that has no quorum, with `reports`.
[[nodiscard]] ListingCheck check_listing(const StorageContext& context,
                                         const RepairReports& reports, const ExtentLookup& lookup,
                                         const StoreAnswers& answers, TimePoint now);

}  // namespace zephyr::storage
