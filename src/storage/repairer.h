#pragma once

#include "storage/segment_store.h"
#include "storage/store_selector.h"

namespace zephyr::storage {

/// Keeps a copy of each local segment in another region. Every store does this for its own
/// segments, so a store that lost its disk is refilled without knowing what it had.
class Repairer {
 public:
  Repairer(StorageContext& context, SegmentStore& store, StoreSelector& selector, TimePoint now);

  void handle_extent_change(const ExtentId& id, ExtentChange change, TimePoint now);
  void handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now);

  /// Verifies a local extent no later than `time`. Ignores an extent that this node does not hold.
  void schedule_verification(const ExtentId& id, TimePoint time);
  /// Registers every local extent again, as a change of the cells requires.
  void schedule_all_verifications(TimePoint time);

  void collect_metrics(MetricsSink& sink) const;

 private:
  struct ExtentState {
    /// As of the last verification.
    HolderSet holders;
    TimePoint due_time = never;
    bool is_verifying = false;
    /// Written since the last verification started, so `holders` may be incomplete.
    bool has_new_segments = false;
    /// The other holders have not heard of a local loss yet.
    bool has_lost_segments = false;
  };

  /// One pass over an extent.
  struct Verification {
    ExtentId id;
    StreamName name;
    /// The local segments, less those that a holder in another region has reported.
    absl::btree_set<uint32_t> missing_indexes;
    std::vector<NodeId> answering_holders;
    /// Inventory calls, and later copies, that are in progress.
    size_t pending_count = 0;
    bool has_lost_segments = false;
    bool is_expired = false;
    /// A holder that did not answer is expected back.
    bool has_unanswered_holder = false;
    /// A holder has been unreachable for `replacement_delay`.
    bool has_absent_holder = false;
    bool needs_retry = false;
  };
  using VerificationPtr = std::shared_ptr<Verification>;

  void schedule_holders_of(const HolderSet& nodes, TimePoint now);
  void arm_timer();
  void start_due_verifications(TimePoint now);
  void start_verification(const ExtentId& id, TimePoint now);
  void query_holders(const VerificationPtr& verification, const HolderSet& holders, TimePoint now);
  void record_inventory(Verification& verification, NodeId holder, const Reply& reply,
                        TimePoint now) const;
  void start_repair(const VerificationPtr& verification, TimePoint now);
  void copy_segments(const VerificationPtr& verification, NodeId target, TimePoint now);
  void finish_verification(const Verification& verification, TimePoint now);
  [[nodiscard]] Duration get_extent_age(const ExtentId& id, TimePoint now) const;

  StorageContext& context_;
  SegmentStore& store_;
  StoreSelector& selector_;
  absl::btree_map<ExtentId, ExtentState> states_;
  /// The extents that are not being verified, by due time.
  absl::btree_set<std::pair<TimePoint, ExtentId>> queue_;
  TimerQueue::TimerId timer_;
  size_t active_count_ = 0;
  uint64_t repaired_segment_count_ = 0;
  uint64_t deferred_verification_count_ = 0;
};

}  // namespace zephyr::storage
