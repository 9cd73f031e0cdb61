#pragma once

#include "storage/catalog/catalog_replica.h"
#include "storage/catalog/record_scans.h"
#include "storage/extent_scheduler.h"

namespace zephyr::storage {

/// Counts the segments in the local catalog replica that only absent holders can have, and that no
/// store's `Repairer` therefore counts. A holder that has been removed from the topology is not
/// absent; acknowledged segments that no remaining holder has are counted as *missing*.
class UnreachableSegmentCounter {
 public:
  UnreachableSegmentCounter(StorageContext& context, CatalogReplica& replica, TimePoint now);

  /// Counts the extents of the nodes that have left, restarted or returned since the last call.
  /// While a node is absent, also those of the stores that are no longer writable.
  void handle_network_change(TimePoint now);
  void handle_recount(const Caller& caller, const pb::GetInventory& request, TimePoint now);

  [[nodiscard]] uint64_t get_count() const { return total_count_; }
  [[nodiscard]] uint64_t get_missing_count() const { return missing_count_; }
  /// The count may lack extents that the running scan has not reached, or whose holders have not
  /// answered.
  [[nodiscard]] bool is_counting() const {
    return (!changed_nodes_.empty() && replica_.get_entry_count() > 0) || !unchecked_ids_.empty();
  }

 private:
  /// The entries of one extent that may have no reachable copy.
  struct Candidates {
    /// No holder is reachable.
    SegmentSet unreachable_segments;
    /// Durable, and the `reachable_holders` may have lost them.
    SegmentSet unconfirmed_segments;
    /// The same without an absent holder.
    SegmentSet doubtful_segments;
    HolderSet reachable_holders;
  };

  struct Extent {
    StreamName name;
    size_t count = 0;
    size_t missing_count = 0;
  };

  struct Check {
    ExtentId id;
    Candidates candidates;
    size_t pending_count = 0;
    /// The catalog had a quorum, and every holder has answered.
    bool is_complete = false;
  };

  /// A replica that recovers gains entries, so every extent is counted again afterward.
  void await_recovery(TimePoint now);
  void scan_batch(const ScanCursor& first, TimePoint now);
  void count_extent(const ScannedExtent& scanned, TimePoint now);
  [[nodiscard]] Candidates find_candidates(const CatalogRecord& record, const ExtentId& id) const;
  /// Reads the extent from a quorum, because the local replica may have missed a repair or a trim.
  void start_check(const ExtentId& id, TimePoint now);
  void query_holders(const ExtentId& id, const CatalogRead& read, TimePoint now);
  void finish_check(const Check& check, TimePoint now);
  void set_count(Extent& extent, size_t count);

  StorageContext& context_;
  CatalogReplica& replica_;
  ExtentScheduler scheduler_;
  /// The topology's nodes at the start of the last scan; empty for an absent one.
  std::map<NodeId, std::optional<BootId>> boot_ids_;
  /// The nodes whose extents the running scan updates.
  HolderSet changed_nodes_;
  HolderSet unwritable_nodes_;
  /// The extents whose check can raise the count.
  absl::btree_set<ExtentId> unchecked_ids_;
  /// Those with a nonzero count or a pending check.
  absl::btree_map<ExtentId, Extent> extents_;
  uint64_t total_count_ = 0;
  uint64_t missing_count_ = 0;
  /// After a recovery, one scan also selects the holders that the topology lacks.
  bool needs_full_scan_ = true;
  bool selects_unknown_holders_ = false;
  bool is_awaiting_recovery_ = false;
};

}  // namespace zephyr::storage
