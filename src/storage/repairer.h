#pragma once

#include "storage/index_client.h"
#include "storage/segment_store.h"
#include "storage/store_selector.h"

namespace zephyr::storage {

/// About 4 KiB. A store with more exceptions withholds its report.
inline constexpr size_t max_dependent_extent_count = 64;

struct DependencyPage {
  /// At most `max_dependent_extent_count` extents.
  SegmentsByExtent segments;
  /// The start of the next page; empty on the last page.
  std::optional<ExtentId> next;
};

/// Keeps a copy of each local segment in another region. Every store does this for its own
/// segments, so a store that lost its disk is refilled without knowing what it had.
class Repairer {
 public:
  using DurableCallback = std::function<void(uint32_t segment_index)>;

  Repairer(StorageContext& context, SegmentStore& store, StoreSelector& selector, TimePoint now);

  void handle_extent_change(const ExtentId& id, ExtentChange change, TimePoint now);
  void handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now);
  /// `holder` has asked for this node's inventory of the extent.
  void handle_inventory_request(const pb::GetInventory& request, NodeId holder, TimePoint now);

  /// Takes over a new segment whose only copy is local. `callback` runs once the segment is synced
  /// in a second region and registered at a quorum. It replaces the extent's earlier callback, so
  /// the waiting segments need no memory of their own.
  void adopt_segment(const SegmentId& id, DurableCallback callback, TimePoint now);
  /// Cancels the callback for a segment that has been acknowledged in another way.
  void release_segment(const SegmentId& id);

  /// Verifies a local extent no later than `time`. Ignores an extent that this node does not hold.
  void schedule_verification(const ExtentId& id, TimePoint time);
  /// Registers every local extent again, as a change of the cells or of a site's region requires.
  void schedule_all_verifications(TimePoint time);

  /// The local segments without a known copy at a reachable store in another region. A new segment
  /// is excluded until its extent is verified, or until any node departs or restarts.
  [[nodiscard]] uint64_t get_single_region_count() const { return single_region_count_; }
  /// Such segments that the retention of every eligible store excludes. Repair has ended for them,
  /// so `get_single_region_count` leaves them out.
  [[nodiscard]] uint64_t get_refused_count() const { return refused_count_; }
  /// The local segments, from `first` on, whose only other copy may be at the absent `store`.
  [[nodiscard]] DependencyPage list_dependent_segments(NodeId store,
                                                       const ExtentId& first = {}) const;
  [[nodiscard]] SegmentSet get_local_segments(const ExtentId& id) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// The local segments that a holder had at the last verification.
  struct HolderCopies {
    NodeId holder;
    BootId boot_id{};
    SegmentSet segments;
  };
  using CopyList = absl::InlinedVector<HolderCopies, 1>;

  /// Outlives a deleted extent until the index has been told.
  struct ExtentState {
    StreamName name;
    TimePoint first_due_time;
    /// All that the index or the holders themselves have reported.
    HolderSet holders;
    /// The stores to which a copy has failed since all eligible stores were last tried.
    HolderSet failed_targets;
    /// The holders that have deleted their copies, or whose copies repair has replaced. On disk
    /// too.
    HolderSet released_holders;
    CopyList copies;
    /// The local segments that count as single-region segments unless `copies` has them.
    SegmentSet counted_segments;
    /// At the last verification, the retention of every eligible store excluded these.
    SegmentSet refused_segments;
    Duration newest_uptime{};
    /// Of the holders and the index's members.
    Duration longest_retention_age{};
    SegmentSet adopted_segments;
    DurableCallback durable_callback;
    TimePoint due_time = never;
    /// Consecutive verifications that found no quorum or no store for a copy.
    uint32_t blocked_count = 0;
    uint32_t single_region_count = 0;
    uint32_t refused_count = 0;
    bool is_verifying = false;
    /// Written since the last verification started, so `holders` may be incomplete.
    bool has_new_segments = false;
    /// The other holders have not heard of a local loss yet.
    bool has_lost_segments = false;
    /// A quorum has reported `holders` since the last write.
    bool has_all_holders = false;
  };

  /// One pass over an extent.
  struct Verification {
    ExtentId id;
    StreamName name;
    TimePoint start_time;
    /// The index's answer at the start.
    Registration registration;
    /// The local segments, less those that a holder in another region has reported.
    absl::btree_set<uint32_t> missing_indexes;
    /// The local segments of which a holder in another region has reported equal bytes.
    SegmentSet durable_segments;
    /// By index, the holders and checksums of copies that differ from the local one.
    absl::btree_multimap<uint32_t, std::pair<NodeId, uint32_t>> conflicting_copies;
    /// Those in other regions.
    std::vector<NodeId> answering_holders;
    CopyList copies;
    /// The stores whose retention admits the extent, and those whose retention excludes it.
    HolderSet accepting_stores;
    HolderSet refusing_stores;
    /// The next value of `ExtentState::released_holders`.
    HolderSet released_holders;
    /// Inventory calls, and later copies, that are in progress.
    size_t pending_count = 0;
    /// The longest acceptable wait for the next verification.
    Duration next_delay{};
    bool has_lost_segments = false;
    /// Retention had deleted the local extent at the start.
    bool is_deleted = false;
    /// The deletion was reported with the segments that an absent holder may retain.
    bool is_retained_elsewhere = false;
    bool is_refused = false;
    /// A holder that did not answer is expected back.
    bool has_unanswered_holder = false;
    /// A holder has been unreachable for `replacement_delay`.
    bool has_absent_holder = false;
    /// There was no quorum, or no store for a copy.
    bool is_blocked = false;
    bool needs_retry = false;
  };
  using VerificationPtr = std::shared_ptr<Verification>;

  void schedule_holders_of(const HolderSet& nodes, TimePoint now);
  void enqueue_extent(const ExtentId& id, ExtentState& state, TimePoint time);
  void arm_timer();
  void start_due_verifications(TimePoint now);

  // The steps of a verification, in order.
  void start_verification(const ExtentId& id, TimePoint now);
  void query_holders(const VerificationPtr& verification, TimePoint now);
  void record_inventory(Verification& verification, NodeId holder, const Reply& reply,
                        TimePoint now) const;
  void register_durable_segments(const VerificationPtr& verification, TimePoint now);
  void acknowledge_adopted_segments(Verification& verification, TimePoint now);
  /// Discards a local copy if two regions agree on other bytes, and keeps an unacknowledged one
  /// from being copied.
  void resolve_conflicts(Verification& verification, TimePoint now);
  void start_repair(const VerificationPtr& verification, TimePoint now);
  void select_target(const VerificationPtr& verification, TimePoint now);
  /// Asks `stores` whether their retention admits the extent, before one is registered as a holder.
  void probe_stores(const VerificationPtr& verification, const std::vector<NodeId>& stores,
                    TimePoint now);
  void copy_segments(const VerificationPtr& verification, NodeId target, TimePoint now);
  void finish_verification(const Verification& verification, TimePoint now);

  void load_released_holders();
  void set_released_holders(const ExtentId& id, const HolderSet& holders);
  /// An absent holder that repair has not replaced may keep the extent for longer than this store.
  [[nodiscard]] bool may_absent_holder_retain(const ExtentId& id, TimePoint now) const;
  /// Includes the refused segments.
  [[nodiscard]] SegmentSet get_single_region_segments(const ExtentState& state) const;
  void update_single_region_count(const ExtentId& id);
  [[nodiscard]] pb::Request create_inventory_request(const ExtentId& id, TimePoint now) const;
  [[nodiscard]] Duration get_extent_age(const ExtentId& id, TimePoint now) const;

  StorageContext& context_;
  SegmentStore& store_;
  StoreSelector& selector_;
  absl::btree_map<ExtentId, ExtentState> states_;
  /// The extents that are not being verified, by due time.
  absl::btree_set<std::pair<TimePoint, ExtentId>> queue_;
  TimerQueue::TimerId timer_;
  size_t active_count_ = 0;
  uint64_t single_region_count_ = 0;
  uint64_t refused_count_ = 0;
  /// The extents that contribute to either count.
  absl::btree_set<ExtentId> single_region_extents_;
  uint64_t repaired_segment_count_ = 0;
  uint64_t deferred_verification_count_ = 0;
};

}  // namespace zephyr::storage
