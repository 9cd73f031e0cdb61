#pragma once

#include "storage/segment_store.h"

namespace zephyr::storage {

/// The answer of one holder of an extent.
struct HolderCopies {
  NodeId holder;
  BootId boot_id{};
  /// Its copies of the local segments, with equal bytes.
  SegmentSet segments;
  /// Its retention excludes the extent, so it is about to give up its copies.
  bool is_evicting = false;
};

using CopyList = absl::InlinedVector<HolderCopies, 1>;

struct VerificationRequest {
  ExtentId id;
  /// Asked beside those that the catalog names.
  HolderSet holders;
  /// Tells the holders that a local copy is gone, so that they verify the extent too.
  bool has_lost_segments = false;
  /// Committed even if the catalog seems to have them, because only a minority may.
  SegmentSet forced_segments;
};

/// Who has the segments of a local extent.
struct ExtentStatus {
  /// All that the request or the catalog has named.
  HolderSet holders;
  /// Of the other holders that have answered.
  CopyList copies;
  /// The intact local segments that belong to the recording. A trimmed segment does not, nor one
  /// whose id has other bytes, nor a salvaged one that the catalog does not confirm.
  SegmentSet segments;
  /// The local segments that were examined and are not in `segments`.
  SegmentSet rejected_segments;
  /// Those of `segments` that this verification has committed with copies in two regions.
  SegmentSet durable_segments;
  /// Segments in the catalog whose local copies are suspect, and that no other holder has listed.
  SegmentSet sole_suspect_segments;
  /// The catalog's entries for `segments`, as far as it has them.
  CatalogEntries entries;
  /// The read of the catalog had a quorum, and so had each change.
  bool has_quorum = false;
  /// A new segment is not committed yet; its ingest node is probably still doing that.
  bool has_recent_segments = false;
  /// A holder in another region did not answer, and is expected back.
  bool has_unanswered_holder = false;
  /// One has been unreachable for `replacement_delay`.
  bool has_absent_holder = false;
};

/// The ingest node is probably still replicating and committing a younger segment.
inline constexpr Duration min_repair_age = 2s;

/// Makes a local extent and the catalog agree: erases the trimmed copies and those whose ids have
/// other durable bytes, asks the other holders what they have, and commits the segments and the
/// holders that the catalog lacks. The extent must exist at the call, and may be gone when
/// `callback` runs, which is after the function has returned.
void verify_extent(StorageContext& context, SegmentStore& store, VerificationRequest request,
                   std::function<void(const ExtentStatus&, TimePoint)> callback, TimePoint now);

/// Describes the local copies of `id`, if any.
pb::Request create_inventory_request(const SegmentStore& store, const ExtentId& id, TimePoint now);

}  // namespace zephyr::storage
