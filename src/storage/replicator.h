#pragma once

#include "storage/segment_transfer.h"
#include "storage/store_selector.h"

namespace zephyr::storage {

/// The stores that one session uses, which stay the same until one fails, and the holders that it
/// has registered for its recent extents.
struct SessionPlacement {
  std::vector<NodeId> stores;
  absl::btree_map<ExtentId, HolderSet> registered_holders;
};

/// Makes new segments durable: two synced copies in different regions, and both stores registered
/// at a quorum. The three steps run in parallel, and each is retried until it succeeds.
class Replicator {
 public:
  using DurableCallback = std::function<void()>;

  Replicator(StorageContext& context, StoreSelector& selector)
      : context_(context), selector_(selector) {}

  /// `callback` never runs if the queue is full or if other bytes exist under the segment's id.
  void replicate_segment(OutgoingSegment segment, std::shared_ptr<SessionPlacement> placement,
                         DurableCallback callback, TimePoint now);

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
    DurableCallback callback;
    std::array<Copy, 2> copies;
    bool is_registering = false;
    bool is_retry_scheduled = false;
    bool is_finished = false;
  };
  using PendingPtr = std::shared_ptr<PendingSegment>;

  /// Starts whichever steps are missing, or finishes the segment.
  void advance_segment(const PendingPtr& pending, TimePoint now);
  void start_copy(const PendingPtr& pending, size_t copy_index, NodeId store, TimePoint now);
  void start_registration(const PendingPtr& pending, const HolderSet& holders, TimePoint now);
  void schedule_retry(const PendingPtr& pending, Duration delay, TimePoint now);
  [[nodiscard]] std::optional<BootId> find_boot_id(NodeId store) const;
  void finish_segment(PendingSegment& pending);
  void report_conflict(const OutgoingSegment& segment);

  StorageContext& context_;
  StoreSelector& selector_;
  absl::btree_map<SegmentId, PendingPtr> pending_;
  uint64_t pending_bytes_ = 0;
  uint64_t durable_count_ = 0;
  uint64_t overflow_count_ = 0;
  uint64_t conflict_count_ = 0;
};

}  // namespace zephyr::storage
