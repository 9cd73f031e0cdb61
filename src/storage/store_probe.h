#pragma once

#include <absl/container/btree_set.h>

#include "base/stream_name.h"
#include "storage/copy_table.h"

namespace zephyr::storage {

/// What some nodes have of one stream at this moment.
struct StoreAnswers {
  /// The copies that match their catalog entries.
  CopyTable copies;
  /// Of those whose entries have none.
  absl::btree_map<SegmentId, MediaInfo> media_infos;
  /// The copies of which the catalog has no bytes. `is_durable` is set for those in two regions.
  CatalogEntries uncommitted_copies;
  /// Those of `uncommitted_copies` that no entry may be made of: the store has salvaged them, or
  /// runs a release that reports no checksum.
  absl::btree_set<SegmentId> unverified_ids;
  /// Those of `unverified_ids` of which every copy is salvaged.
  absl::btree_set<SegmentId> salvaged_ids;
  /// Corrupt or unreadable copies.
  absl::btree_set<SegmentId> suspect_ids;
  /// See `SealCache`.
  absl::btree_set<uint64_t> sealed_generations;
  HolderSet silent_nodes;
  /// Those for which a node has erased copies.
  Deletions deletions;
  /// The generations for which an ingest node will still submit segments.
  absl::btree_set<uint64_t> recording_generations;
  /// See `OrderHints`.
  absl::btree_set<SegmentId> pending_ids;
  absl::btree_set<SegmentId> uncommitted_gap_ids;
  std::optional<SegmentId> first_unstored_id;
};

/// Lists the copies of `name` at `nodes`, and compares them with `record`, which must not change
/// until the end. `should_continue` runs after each page; if it returns false, the probe ends
/// without `callback`. `callback` may run before the function returns. With `needs_checksums`, a
/// store of release f418d12 is also asked for those of its uncommitted copies.
void probe_stores(StorageContext& context, const StreamName& name, const HolderSet& nodes,
                  bool needs_checksums, std::weak_ptr<const CatalogRecord> record,
                  std::function<bool(const StoreAnswers&)> should_continue,
                  std::function<void(StoreAnswers, TimePoint)> callback, TimePoint now);

}  // namespace zephyr::storage
