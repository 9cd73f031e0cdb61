#pragma once

#include "storage/extent_copy.h"
#include "storage/extent_scheduler.h"
#include "storage/trimmer.h"

namespace zephyr::storage {

/// Applies `retention_age` and `retention_bytes` to the local store. An extent leaves it in one of
/// two ways: a trim point deletes it everywhere, or it is moved, which means that the catalog has
/// enough copies at other stores. If neither is possible it stays, and a store above its
/// `retention_bytes` refuses writes.
class Evictor {
 public:
  Evictor(StorageContext& context, SegmentStore& store, StoreSelector& selector, Trimmer& trimmer,
          TimePoint now);

  void handle_extent_change(const ExtentId& id, TimePoint now);
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// One attempt to remove an extent.
  struct Eviction {
    ExtentId id;
    /// The targets of its copies.
    HolderSet holders;
    HolderSet failed_stores;
    bool is_commit_forced = false;
    // The steps, in order.
    bool has_tried_age_trim = false;
    bool has_tried_move = false;
    bool has_tried_size_trim = false;
    /// An unavailable store may return in time for the move, so the trim by size is a dry run.
    bool awaits_move_target = false;
  };

  void schedule_expiry(const ExtentId& id, const StoredExtent& extent, TimePoint now);
  /// Selects the oldest extents that exceed `retention_bytes`.
  void check_quota(TimePoint now);
  void update_unavailable_stores(TimePoint now);

  void start_eviction(const ExtentId& id, TimePoint now);
  void verify_copies(const Eviction& eviction, TimePoint now);
  /// Erases, trims or moves the extent, whichever is next.
  void continue_eviction(Eviction eviction, const ExtentStatus& status, TimePoint now);
  void trim_extent(const Eviction& eviction, const ExtentStatus& status, bool is_over_quota,
                   TimePoint now);
  void move_segments(Eviction eviction, const ExtentStatus& status, const SegmentSet& segments,
                     TimePoint now);
  void erase_moved_extent(const ExtentId& id, const ExtentStatus& status, TimePoint now);
  /// The next attempt follows after a delay that doubles up to `max_delay`.
  void finish_eviction(const ExtentId& id, Duration max_delay, TimePoint now);

  /// The local segments for which the other stores do not keep enough copies.
  [[nodiscard]] SegmentSet get_unreplaced_segments(const ExtentId& id,
                                                   const ExtentStatus& status) const;
  /// The stores without a size limit that can complete the failed move of `segments`: they accept
  /// writes, or did so within `replacement_delay`. No trim by size may then replace that move.
  [[nodiscard]] std::vector<NodeId> list_move_targets(const ExtentId& id,
                                                      const ExtentStatus& status,
                                                      const SegmentSet& segments,
                                                      TimePoint now) const;

  StorageContext& context_;
  SegmentStore& store_;
  StoreSelector& selector_;
  Trimmer& trimmer_;
  ExtentScheduler scheduler_;
  /// The extents that `check_quota` has selected, and since when.
  absl::btree_map<ExtentId, TimePoint> excess_extents_;
  /// Of the extents whose last eviction has failed.
  absl::btree_map<ExtentId, Duration> retry_delays_;
  /// The stores without a size limit that are absent or refuse writes, and since when.
  absl::btree_map<NodeId, TimePoint> unavailable_stores_;
  uint64_t moved_extent_count_ = 0;
};

}  // namespace zephyr::storage
