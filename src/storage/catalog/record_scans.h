#pragma once

#include "storage/catalog/shard_filter.h"

/// Passes over a member's records. Each call reads one batch, so that commits wait only for that.
namespace zephyr::storage {

struct ScanCursor {
  RecordKey record;
  PartId part;
};

struct ScannedExtent {
  StreamName name;
  ExtentId id;
  /// Has the record's points. It may lack what the other members have committed without this one.
  CatalogRecord record;
};

struct ExtentBatch {
  std::vector<ScannedExtent> extents;
  /// Empty after the last batch.
  std::optional<ScanCursor> next;
};

/// The first extent with an entry that is not trimmed, if any.
std::optional<ScannedExtent> read_first_extent(RecordStore& records, const StreamName& name);
/// `read_first_extent` of the streams of `filter`.
ExtentBatch scan_first_extents(RecordStore& records, const ShardFilter& filter,
                               const ScanCursor& first);
/// The extents of the streams of `filter` that have a holder for which `is_selected` holds.
ExtentBatch scan_held_extents(RecordStore& records, const ShardFilter& filter,
                              absl::FunctionRef<bool(NodeId)> is_selected, const ScanCursor& first);

/// Erases the records outside `filter`, and the nameless ones, whose entries all have `min_age`.
/// Returns the start of the next batch, if any.
std::optional<RecordKey> erase_foreign_records(RecordStore& records, const ShardFilter& filter,
                                               Duration min_age, const RecordKey& first);

}  // namespace zephyr::storage
