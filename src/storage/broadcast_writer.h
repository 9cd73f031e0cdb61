#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "storage/segment_transfer.h"

namespace zephyr::storage {

class PositionAssigner;

/// Of one stream, in a page. The lowest ones hold back the positions of all others.
inline constexpr int max_listed_pending_count = 512;

/// What one session may write to the catalog without asking it first.
struct SessionFence {
  /// The session owns it for the indexes from `first_unused_index` on.
  Ballot ballot = Ballot::first_session;
  /// Segments below this index may exist already, from this session or from an earlier one.
  /// `UINT64_MAX` makes a resumed session fence its broadcast.
  uint64_t first_unused_index = 0;
  /// The nodes that the session has added to its broadcast.
  HolderSet announced_nodes;
  /// All that it has chosen, whether or not the catalog has them.
  HolderSet selected_stores;
  /// An earlier session may have had a region limit or been deleted, and the catalog has not
  /// answered. No segment is admitted meanwhile.
  bool awaits_broadcast = false;
  /// The wall time of the session's acceptance; 0 for a session of an earlier boot, and for one
  /// that may continue a session of release 0.3.1, which stored no time.
  Duration start_time{};

  [[nodiscard]] bool awaits_catalog() const {
    return awaits_broadcast || first_unused_index == UINT64_MAX;
  }
};

/// An ingest node's side of the catalog: it opens broadcasts, obtains the ballots for their
/// segments, commits gaps, and seals a broadcast after its last segment.
class BroadcastWriter {
 public:
  struct Admission {
    enum class Result : uint8_t { admitted, conflict, unknown };

    Result result = Result::admitted;
    Ballot ballot{};
  };
  using AdmissionCallback = std::function<void(const Admission& admission, TimePoint now)>;
  using FencePtr = std::shared_ptr<SessionFence>;

  BroadcastWriter(StorageContext& context, PositionAssigner& positions)
      : context_(context), positions_(positions) {}

  /// Commits the start time and the region limit of a session that has just been accepted, so that
  /// they survive a failure of this node before the first segment.
  void open_broadcast(const StreamName& name, const Epoch& epoch, const FencePtr& fence,
                      TimePoint now);
  /// Adds this node and `stores` to the broadcast of `segment`, so that listings ask them.
  void announce_nodes(const OutgoingSegment& segment, const FencePtr& fence, HolderSet stores,
                      TimePoint now);
  /// Finds out whether the catalog has other bytes under the id. `callback` may run before the
  /// function returns.
  void admit_segment(const OutgoingSegment& segment, const FencePtr& fence,
                     const AdmissionCallback& callback, TimePoint now);

  /// A pending segment delays the seal of its broadcast and the positions of later segments.
  void add_pending_segment(const SegmentId& id) { pending_ids_.insert(id); }
  /// Of the broadcast whose first id is `first_id`.
  [[nodiscard]] bool has_pending_segment(const SegmentId& first_id) const;
  void remove_pending_segment(const SegmentId& id, TimePoint now);
  /// The same for a lost segment until `commit_gap` succeeds. Listings state it as missing.
  void add_uncommitted_gap(const SegmentId& id);
  void remove_uncommitted_gap(const SegmentId& id, TimePoint now);
  /// Adds the lowest pending ids of `stream`.
  void list_pending_ids(StreamId stream, pb::Response& page) const;

  /// States that the segment `id` is lost, unless it has an entry with bytes.
  void commit_gap(const StreamName& name, const SegmentId& id, Duration duration,
                  CatalogClient::WriteCallback callback, TimePoint now);
  /// Commits the seal once the generation has no pending segment. If that fails or takes
  /// `replacement_delay`, only the stores get it, and `BroadcastMonitor` seals the broadcast later.
  void seal_broadcast(const StreamName& name, uint64_t generation, const FencePtr& fence,
                      TimePoint now);
  /// Gives the session's stores the seal of a broadcast that cannot resume, so that partial
  /// listings end it while the catalog lacks that seal.
  void send_uncommitted_seal(StreamId stream, uint64_t generation, const SessionFence& fence,
                             TimePoint now);
  [[nodiscard]] bool has_pending_seals() const { return active_seal_count_ != 0; }

 private:
  struct Seal {
    StreamName name;
    Duration end_time{};
    FencePtr fence;
  };

  void commit_nodes(const StreamName& name, uint64_t generation, const FencePtr& fence,
                    Duration start_time, TimePoint now);
  /// Reads the broadcast for a resumed session, and fences it if the session needs that.
  void fence_broadcast(const OutgoingSegment& segment, const FencePtr& fence, TimePoint now);
  /// Returns the callback for a merge of the broadcast. It adopts the region limit and a deletion,
  /// and then calls `callback`.
  CatalogClient::WriteCallback adopt_broadcast(const StreamName& name, uint64_t generation,
                                               const FencePtr& fence,
                                               const CatalogClient::WriteCallback& callback);
  void try_commit_seal(const SegmentId& id, TimePoint now);
  [[nodiscard]] Duration get_wall_time(TimePoint now) const;

  StorageContext& context_;
  PositionAssigner& positions_;
  absl::btree_multiset<SegmentId> pending_ids_;
  absl::btree_set<SegmentId> uncommitted_gap_ids_;
  /// By the first id of the generation. Each waits for a pending segment.
  absl::btree_map<SegmentId, Seal> seals_;
  size_t active_seal_count_ = 0;
  /// For each fence in progress. A waiter owns its fence, so the fence must not own the waiters.
  absl::flat_hash_map<const SessionFence*, std::vector<std::function<void(TimePoint)>>>
      fence_waiters_;
};

/// Merges the sealed broadcasts of `delta`. Once they are visible, it tells their stores.
void commit_seals(StorageContext& context, const StreamName& name, const CatalogRecord& delta,
                  CatalogClient::WriteCallback callback, TimePoint now);

/// The entry of `segment`, without ballot and holders.
CatalogEntry create_entry(const OutgoingSegment& segment);

}  // namespace zephyr::storage
