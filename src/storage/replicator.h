#pragma once

#include <deque>

#include "storage/broadcast_writer.h"
#include "storage/repairer.h"
#include "storage/retry_queue.h"
#include "storage/segment_transfer.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// The stores that one session uses, which stay the same until one fails.
struct SessionPlacement : SessionFence {
  std::vector<NodeId> stores;
  /// Segments in their first attempt, and those that wait because of the limit on that number.
  size_t active_segment_count = 0;
  std::deque<SegmentId> queued_ids;
};

/// Makes new segments durable: two synced copies in different regions, and then the segment's entry
/// at a quorum of the catalog. Each step is retried until it succeeds. A segment that cannot get
/// its second copy now leaves memory, and the `Repairer` completes it.
class Replicator {
 public:
  /// Also gets the outcomes of other segments that the same start submitted earlier.
  using OutcomeCallback = std::function<void(uint32_t segment_index, SegmentOutcome outcome)>;

  Replicator(StorageContext& context, const SegmentStore& store, StoreSelector& selector,
             Repairer& repairer, BroadcastWriter& broadcasts, PositionAssigner& positions)
      : context_(context),
        store_(store),
        selector_(selector),
        repairer_(repairer),
        broadcasts_(broadcasts),
        positions_(positions) {}

  void replicate_segment(OutgoingSegment segment, std::shared_ptr<SessionPlacement> placement,
                         OutcomeCallback callback, TimePoint now);

  /// Gives up the pending segments, and reports those without a synced copy as lost.
  void abandon_pending_segments();

  [[nodiscard]] bool has_pending_segments() const {
    return !pending_.empty() || overflow_bytes_ != 0;
  }
  [[nodiscard]] bool can_accept_segment() const;
  [[nodiscard]] uint64_t get_unstored_count() const { return unstored_count_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Copy {
    std::optional<NodeId> store;
    std::optional<BootId> boot_id;
    bool is_synced = false;
  };

  struct PendingSegment {
    OutgoingSegment segment;
    std::shared_ptr<SessionPlacement> placement;
    /// The last submitter's; an earlier session of the same start has lost its client.
    OutcomeCallback callback;
    TimePoint start_time;
    std::array<Copy, 2> copies;
    /// Its `holders` and `is_durable` are those of the last commit that has succeeded.
    CatalogEntry entry;
    /// Set while the commit in progress is an attempt of a `RetryQueue`.
    RetryQueue::Completion retry_completion;
    /// Copies that a store has refused or not answered.
    uint32_t failed_copy_count = 0;
    /// `SegmentOutcome::store_failed` has been reported, and no copy has been synced since.
    bool is_unstored = false;
    /// Counted in `SessionPlacement::active_segment_count`.
    bool is_active = false;
    bool is_committing = false;
    /// A copy has left the queue of one store for that of another.
    bool is_requeued = false;
    bool is_retry_scheduled = false;
    bool is_commit_retry_queued = false;
    bool is_finished = false;
  };
  using PendingPtr = std::shared_ptr<PendingSegment>;

  using Admission = BroadcastWriter::Admission;

  /// Stores a segment that exceeds `max_pending_bytes`. It is lost only if the disk is unwritable,
  /// or if it may conflict with a committed one.
  void write_overflow_segment(const OutgoingSegment& segment,
                              const std::shared_ptr<SessionPlacement>& placement,
                              OutcomeCallback callback, TimePoint now);
  void commit_overflow_segment(const OutgoingSegment& segment, Ballot ballot,
                               OutcomeCallback callback, TimePoint now);
  void start_queued_segments(const std::shared_ptr<SessionPlacement>& placement, TimePoint now);
  /// Ends the first attempt of `pending`, so that the session's next segment can start.
  void deactivate_segment(PendingSegment& pending, TimePoint now);
  /// Sends `pending` to the stores, unless the catalog has other bytes under its id.
  /// `completion` is empty for the first attempt.
  void admit_segment(const PendingPtr& pending, RetryQueue::Completion completion, TimePoint now);
  /// Starts whichever steps are missing, or finishes the segment.
  void advance_segment(const PendingPtr& pending, TimePoint now);
  void start_missing_copies(const PendingPtr& pending, TimePoint now);
  void start_copy(const PendingPtr& pending, size_t copy_index, NodeId store, TimePoint now);
  /// Replaces the copy's store if none of `calls` has started and another store is usable.
  void requeue_copy(const PendingPtr& pending, size_t copy_index, const std::vector<CallId>& calls,
                    TimePoint now);
  /// `holders` have synced their copies.
  void start_commit(const PendingPtr& pending, const HolderSet& holders, TimePoint now);
  void finish_commit(const PendingPtr& pending, const CatalogEntry& entry, bool is_committed,
                     TimePoint now);
  void retry_commit(const PendingPtr& pending, RetryQueue::Completion completion, TimePoint now);
  void queue_retry(const OutgoingSegment& segment, RetryQueue::Attempt attempt, TimePoint now);
  void acknowledge_segment(PendingSegment& pending, TimePoint now);
  void finish_single_copy(const PendingPtr& pending, NodeId store, TimePoint now);
  void defer_second_copy(const SegmentId& id, OutcomeCallback callback, TimePoint now);
  void set_unstored(PendingSegment& pending, bool is_unstored, TimePoint now);
  /// Commits a gap, so that listings state the segment until a later copy fills the gap.
  void state_unstored_segment(const OutgoingSegment& segment, TimePoint now);
  void schedule_retry(const PendingPtr& pending, Duration delay, TimePoint now);
  [[nodiscard]] std::optional<BootId> find_boot_id(NodeId store) const;
  void finish_segment(PendingSegment& pending, TimePoint now);
  void report_conflict(const OutgoingSegment& segment, const OutcomeCallback& callback,
                       SegmentOutcome outcome = SegmentOutcome::conflict);

  StorageContext& context_;
  const SegmentStore& store_;
  StoreSelector& selector_;
  Repairer& repairer_;
  BroadcastWriter& broadcasts_;
  PositionAssigner& positions_;
  absl::btree_map<SegmentId, PendingPtr> pending_;
  /// No queue is ever erased.
  std::map<ShardId, RetryQueue> retry_queues_;
  uint64_t pending_bytes_ = 0;
  uint64_t durable_count_ = 0;
  uint64_t overflow_bytes_ = 0;
  bool is_abandoned_ = false;
  uint64_t unstored_count_ = 0;
  uint64_t conflict_count_ = 0;
};

}  // namespace zephyr::storage
