#pragma once

#include "storage/extent_copy.h"
#include "storage/extent_scheduler.h"

namespace zephyr::storage {

class PositionAssigner;
class RetentionPolicies;

/// Keeps a copy of each local segment in another region, and its holders in the catalog. Every
/// store does this for its own segments, so a store that lost its disk is refilled without knowing
/// what it had.
class Repairer {
 public:
  using DurableCallback = std::function<void(uint32_t segment_index)>;

  Repairer(StorageContext& context, SegmentStore& store, StoreSelector& selector,
           PositionAssigner& positions, const RetentionPolicies& policies, TimePoint now);

  void handle_extent_change(const ExtentId& id, ExtentChange change, TimePoint now);
  void handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now);
  /// `holder` has asked for this node's inventory of the extent.
  void handle_inventory_request(const pb::GetInventory& request, NodeId holder, TimePoint now);

  /// Takes over a new segment whose only copy is local. `callback` runs once the segment is synced
  /// in a second region and committed. It replaces the extent's earlier callback, so the waiting
  /// segments need no memory of their own.
  void adopt_segment(const SegmentId& id, DurableCallback callback, TimePoint now);
  /// Cancels the callback for a segment that has been acknowledged in another way.
  void release_segment(const SegmentId& id);

  /// Verifies a local extent no later than `time`. Ignores an extent that this node does not hold.
  void schedule_verification(const ExtentId& id, TimePoint time);
  /// Verifies every local extent, as a change of the cells or of a site's region requires.
  void schedule_all_verifications(TimePoint now);
  /// Counts every segment without a known independent copy, new ones included, and verifies those.
  /// A store that is not writable must confirm its copies again.
  /// A node that a change removes leaves once there is none.
  void recount_copies(TimePoint now);

  /// The local segments without a known copy at a reachable store in another region. A new segment
  /// is excluded until its extent is verified, or until any node departs or restarts.
  [[nodiscard]] uint64_t get_single_region_count() const { return single_region_count_; }
  /// Such segments that the retention of every eligible store excludes. Repair has ended for them,
  /// so `get_single_region_count` leaves them out.
  [[nodiscard]] uint64_t get_refused_count() const { return refused_count_; }
  /// Both counts can be too low, because a change has not been applied to every extent yet.
  [[nodiscard]] bool is_counting() const { return is_sweeping_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct ExtentState {
    SegmentId first_id;
    TimePoint first_due_time;
    /// All that the catalog or the holders themselves have reported.
    HolderSet holders;
    /// The stores to which a copy has failed since all eligible stores were last tried.
    HolderSet failed_targets;
    /// At the last verification.
    CopyList copies;
    /// The local segments that count as single-region segments unless `copies` has them.
    SegmentSet counted_segments;
    /// At the last verification, the retention of every eligible store excluded these.
    SegmentSet refused_segments;
    SegmentSet adopted_segments;
    DurableCallback durable_callback;
    /// Consecutive verifications that found no quorum or no store for a copy.
    uint32_t blocked_count = 0;
    uint32_t single_region_count = 0;
    uint32_t refused_count = 0;
    /// Written since the last verification started, so `holders` may be incomplete.
    bool has_new_segments = false;
    /// The other holders have not heard of a local loss yet.
    bool has_lost_segments = false;
  };

  /// One pass over an extent.
  struct Pass {
    ExtentId id;
    TimePoint start_time;
    bool has_lost_segments = false;
    /// There was no quorum, or no store for a copy.
    bool is_blocked = false;
    bool needs_retry = false;
    /// The next pass has copies to commit or to acknowledge.
    bool is_unfinished = false;
    SegmentSet refused_segments;
  };

  /// What one or several changes of the network require of each extent.
  struct Review {
    /// Their extents are verified.
    HolderSet failed_holders;
    /// Unverified segments are counted, since their other holders are unknown.
    bool counts_new_segments = false;
    bool forgets_unwritable_holders = false;
    bool verifies_blocked_extents = false;
    bool verifies_refused_extents = false;
    bool verifies_counted_extents = false;
    bool verifies_all_extents = false;

    void merge_review(const Review& other);
  };

  /// Applies `review` to the extents with a pass at once, and to all in the next sweep.
  void start_review(const Review& review, TimePoint now);
  void start_sweep(TimePoint now);
  void review_extent(const Review& review, const ExtentId& id, ExtentState& state, TimePoint now);

  // The steps of a pass, in order. The extent may be erased between any two.
  void start_pass(const ExtentId& id, TimePoint now);
  void confirm_positions(const Pass& pass, ExtentStatus status, TimePoint now);
  void record_status(Pass pass, const ExtentStatus& status, TimePoint now);
  /// Returns false if a holder has failed since its answer, and so may have lost its copies.
  bool try_acknowledge_segments(const Pass& pass, const ExtentStatus& status, TimePoint now);
  void start_repair(Pass pass, const ExtentStatus& status, const SegmentSet& missing_segments,
                    TimePoint now);
  void record_copies(Pass pass, const CopyResult& result, TimePoint now);
  /// Every other region has refused `request`. A copy at another site still outlasts this one.
  void copy_within_region(const Pass& pass, CopyRequest request, TimePoint now);
  void finish_pass(const Pass& pass, TimePoint now);

  /// No store counts the segments whose other holder is absent, so the catalog must.
  void report_loss_to_catalog(const ExtentId& id, TimePoint now);
  void update_single_region_count(ExtentState& state);

  StorageContext& context_;
  SegmentStore& store_;
  StoreSelector& selector_;
  PositionAssigner& positions_;
  const RetentionPolicies& policies_;
  /// The state of an erased extent stays until its pass has finished.
  absl::btree_map<ExtentId, ExtentState> states_;
  ExtentScheduler scheduler_;
  /// The reviews that wait for the end of the sweep in progress.
  std::optional<Review> next_review_;
  bool is_sweeping_ = false;
  uint64_t single_region_count_ = 0;
  uint64_t refused_count_ = 0;
  uint64_t repaired_segment_count_ = 0;
  uint64_t deferred_verification_count_ = 0;
};

}  // namespace zephyr::storage
