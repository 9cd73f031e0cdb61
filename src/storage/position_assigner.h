#pragma once

#include <deque>

#include "storage/segment_lister.h"

namespace zephyr::storage {

/// Commits the positions of a shard of two members before a reader asks for them, because only one
/// of those members can commit any while it is alone. A sole member commits those of a
/// sealed broadcast, which then replays from a full disk. Does nothing for larger shards.
class PositionAssigner {
 public:
  using Callback = std::function<void(bool is_confirmed, TimePoint now)>;

  explicit PositionAssigner(StorageContext& context)
      : context_(context),
        lister_(context, std::bind_front(&PositionAssigner::handle_listing, this)) {}

  /// The extent `id` may have entries without positions.
  void schedule_extent(const StreamName& name, const ExtentId& id);
  /// Also reports, after one attempt, whether both members of two have the positions that its
  /// entries can get. For any other shard, `callback` runs before this function returns.
  void confirm_extent(const StreamName& name, const ExtentId& id, Callback callback, TimePoint now);
  /// The same for the extent of `id`, whose entry `commit` has committed with a write quorum.
  void confirm_entry(const StreamName& name, const SegmentId& id, const CatalogWrite& commit,
                     Callback callback, TimePoint now);
  void schedule_seal(const StreamName& name, uint64_t generation);
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// Exists while one step of the stream is scheduled or in progress.
  struct Stream {
    StreamName name;
    absl::btree_map<ExtentId, std::vector<Callback>> waiting_extents;
    /// Of the step in progress.
    ExtentId active_id;
    /// Were waiting when the step's listing started, which covers them too. They share only its
    /// success.
    absl::btree_map<ExtentId, std::vector<Callback>> covered_extents;
    std::vector<Callback> active_callbacks;
    /// The share of `active_listing_weight_` of the step's listing.
    size_t listing_weight = 0;
  };
  using StreamPtr = std::shared_ptr<Stream>;

  /// Returns the extent's callbacks, or null at the limit of streams.
  std::vector<Callback>* insert_extent(const StreamName& name, const ExtentId& id);
  [[nodiscard]] const HolderSet& get_members(const StreamName& name) const {
    return context_.catalog.get_shard_map().get_members(name);
  }

  // The steps for one extent, in order.
  void read_next_extent(const StreamPtr& stream, TimePoint now);
  void spread_entries(const StreamPtr& stream, CatalogRead read, TimePoint now);
  /// Appends the entries that continue the order. Any other change needs a listing.
  void commit_positions(const StreamPtr& stream, const CatalogRead& read, TimePoint now);
  void propose_order(const StreamPtr& stream, const SegmentOrder& base, const SegmentOrder& order,
                     const HolderSet& voters, TimePoint now);
  void cache_order(const StreamName& name, const SegmentOrder& order);
  void queue_listing(const StreamPtr& stream, size_t weight, TimePoint now);
  void start_listings(TimePoint now);
  void handle_listing(const SegmentsListed& listing);
  /// The proposer also commits alone, so this reads whether the other member has the order.
  void verify_order(const StreamPtr& stream, Duration delay, TimePoint now);
  /// Repeats the active extent later unless `is_committed`.
  void finish_extent(const StreamPtr& stream, bool is_committed, Duration delay, TimePoint now);

  StorageContext& context_;
  SegmentLister lister_;
  /// By name.
  std::map<std::string, StreamPtr> streams_;
  /// By name: the result of the last proposal. The proposer refuses an outdated one as a base.
  std::map<std::string, SegmentOrder> cached_orders_;
  std::deque<StreamPtr> waiting_listings_;
  std::map<RequestId, StreamPtr> active_listings_;
  size_t active_listing_weight_ = 0;
  uint64_t listing_count_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr::storage
