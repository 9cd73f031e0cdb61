#pragma once

#include <absl/container/btree_set.h>

#include "storage/storage_context.h"

namespace zephyr::storage {

/// Counts the segments of an index replica that only absent holders can have, and that no store's
/// `Repairer` therefore counts. A holder that has been removed from the topology is not absent.
/// Callbacks hold weak references, so the owner may drop the counter at any time.
class UnreachableSegmentCounter : public std::enable_shared_from_this<UnreachableSegmentCounter> {
 public:
  /// Returns whether to continue with the next entry.
  using RecordVisitor = std::function<bool(const ExtentId& id, const ExtentRecord& record)>;
  /// Passes the replica's entries from `first` onward to `visit`.
  using RecordScanner = std::function<void(const ExtentId& first, const RecordVisitor& visit)>;

  UnreachableSegmentCounter(StorageContext& context, RecordScanner scan_records)
      : context_(context), scan_records_(std::move(scan_records)) {}

  /// Counts the extents of the nodes that have left, restarted or returned since the last call.
  void handle_network_change(TimePoint now);
  void handle_record_change(const ExtentId& id, const ExtentRecord& record, TimePoint now);
  void erase_extent(const ExtentId& id);

  /// Returns a stream with newly counted segments. The replica may have missed their repair or
  /// expiry, so the caller merges the other members' entries.
  std::optional<StreamId> take_unconfirmed_stream();
  [[nodiscard]] uint64_t get_count() const { return total_count_; }

 private:
  /// The inventory requests for one extent.
  struct Check {
    ExtentId id;
    SegmentSet missing_segments;
    size_t pending_count = 0;
    bool has_timed_out = false;
  };

  [[nodiscard]] bool is_absent(NodeId node) const;
  [[nodiscard]] bool has_absent_holder(const ExtentRecord& record) const;
  void start_scan(TimePoint now);
  void scan_batch(const ExtentId& first, TimePoint now);
  void update_extent(const ExtentId& id, const ExtentRecord& record, bool has_lost_holder);
  void start_checks(TimePoint now);
  void start_check(const ExtentId& id, const ExtentRecord& record, TimePoint now);
  /// A release up to 0.3.0 refuses the request, and is then asked for a page of its listing.
  void request_inventory(const std::shared_ptr<Check>& check, NodeId holder, bool uses_listing,
                         TimePoint now);
  void handle_inventory(Check& check, const Reply& reply);
  void set_count(const ExtentId& id, size_t count);

  StorageContext& context_;
  RecordScanner scan_records_;
  /// The topology's nodes at the start of the last scan; empty for an absent one.
  std::map<NodeId, std::optional<BootId>> boot_ids_;
  /// The nodes whose extents the running scan updates, and those of them that have left.
  absl::btree_set<NodeId> changed_nodes_;
  absl::btree_set<NodeId> departed_nodes_;
  absl::btree_set<ExtentId> queued_extents_;
  /// A change of the extent or its holders erases its check, whose replies are then ignored.
  absl::btree_map<ExtentId, std::shared_ptr<Check>> checks_;
  /// Only nonzero counts.
  absl::btree_map<ExtentId, size_t> counts_;
  absl::btree_set<StreamId> unconfirmed_streams_;
  uint64_t total_count_ = 0;
};

}  // namespace zephyr::storage
