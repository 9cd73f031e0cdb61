#pragma once

#include <absl/container/btree_set.h>

#include "base/edge_messages.h"
#include "storage/catalog/catalog_record.h"

/// The pure functions that give a record's entries their positions.
namespace zephyr::storage {

/// What a listing has learned about the segments that may still be committed. It decides when an
/// entry gets a position; no value of it can change a position.
struct OrderHints {
  /// These have no session, and no reachable ingest node has segments of them left.
  absl::btree_set<uint64_t> ended_generations;
  /// Those of `ended_generations` that are sealed or have a successor. The order closes them.
  absl::btree_set<uint64_t> sealed_generations;
  /// Its session runs, so the order reopens it if it is closed. 0 for none.
  uint64_t live_generation = 0;
  /// Segments that ingest nodes are still storing.
  absl::btree_set<SegmentId> pending_ids;
  /// The lowest segment of its start that a publisher may still upload.
  std::optional<SegmentId> first_unstored_id;
  /// Without `first_unstored_id`, a hole or a gap is awaited until the entry has this age.
  Duration hole_timeout{};
};

struct OrderExtension {
  SegmentOrder order;
  /// The entries that have gained positions.
  std::vector<SegmentId> added_ids;
  /// Set if it passes a hole or a broadcast has ended: a segment from this id on that the record
  /// lacks may become late, or be stated as missing.
  std::optional<SegmentId> first_excluded_id;
  /// The gaps that must be committed for those holes before `order` is.
  CatalogEntries missing_gaps;
};

/// The entry of each segment that is not trimmed, by ascending complete id: the incomplete one only
/// if `record` has no bytes under the complete one.
std::vector<const CatalogEntries::value_type*> list_current_versions(const CatalogRecord& record);

/// Calls `visit(run, id, entry)` for each position of `record.order` until it returns false.
/// `entry` is null if `record` has none.
void visit_positions(const CatalogRecord& record, const auto& visit) {
  for (const SegmentOrder::Run& run : record.order.runs) {
    auto entry = record.entries.lower_bound(run.first);
    for (uint32_t offset = 0; offset < run.count; ++offset) {
      const SegmentId id = run.get_id(offset);
      const bool has_entry = entry != record.entries.end() && entry->first == id;
      if (!visit(run, id, has_entry ? &(entry++)->second : nullptr)) {
        return;
      }
    }
  }
}

/// Appends the entries of `record` to `record.order`: in id order as far as no earlier segment is
/// awaited, and late entries between broadcasts. A closed broadcast that runs again is reopened
/// with a late entry.
OrderExtension extend_order(StreamId stream, const CatalogRecord& record, const OrderHints& hints);

/// For a part of a record: appends the entries with bytes that directly follow the last position.
/// Returns nothing if another entry or a seal of `record` then needs `extend_order`.
std::optional<SegmentOrder> continue_order(const CatalogRecord& record);

/// The generations that have an entry after their last position, which may be followed by more.
absl::btree_set<uint64_t> list_unpositioned_generations(const CatalogRecord& record);

/// Removes the leading positions whose ids are below `trim_point`. `record` has the entries of all
/// positions with such ids.
SegmentOrder trim_order(const CatalogRecord& record, const SegmentId& trim_point);

/// The highest point, up to `trim_point`, below which `order` refers to no entry.
SegmentId get_compaction_point(const SegmentOrder& order, const SegmentId& trim_point);

/// The positions of `record.order`, up to the first one that has no entry.
std::vector<TimelineEntry> build_timeline(const CatalogRecord& record);

/// The entries without positions that are late, or of a generation below `finished_generation_end`.
std::vector<TimelineEntry> list_waiting_entries(const CatalogRecord& record,
                                                uint64_t finished_generation_end);

/// Has the complete id, and `is_incomplete` if `id` is an incomplete one.
SegmentInfo describe_entry(const SegmentId& id, const CatalogEntry& entry);

}  // namespace zephyr::storage
