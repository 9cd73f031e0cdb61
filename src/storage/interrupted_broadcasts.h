#pragma once

#include <set>

#include "storage/storage_context.h"

namespace zephyr::storage {

/// The broadcasts that were running when a possible partition separated this node from the quorum
/// of their cell. They count as running until that quorum is reachable again. A partition can begin
/// or last while the node is down, so the broadcasts that it is storing are kept on disk too.
class InterruptedBroadcasts {
 public:
  InterruptedBroadcasts(StorageContext& context, TimePoint now);

  /// Call it for each new segment. Unless `reports_end`, the cell is polled for the broadcast's
  /// end.
  void record_segment(const StreamName& name, const SegmentId& id, NodeId ingest_node,
                      bool reports_end, TimePoint now);
  /// The broadcast's last segments may follow.
  void record_end(const StreamName& name, uint64_t generation, TimePoint now);
  /// Has no effect if a quorum of the cell of `name` is reachable, or has left member by member.
  void add_broadcast(const StreamName& name, uint64_t generation, TimePoint now);
  void handle_network_change(const PeerTracker::Changes& changes, TimePoint now);

  [[nodiscard]] std::optional<uint64_t> find_generation(StreamId stream) const;
  /// True if no segment of the stream's broadcast has arrived since this node's boot.
  [[nodiscard]] bool is_broadcast_restored(StreamId stream) const;
  [[nodiscard]] std::optional<uint64_t> find_ended_generation(StreamId stream) const;

 private:
  struct Broadcast {
    StreamName name;
    uint64_t generation = 0;
    /// Empty after an interruption, during which the publisher may have moved.
    std::optional<NodeId> ingest_node;
    /// Of the last segment, if its ingest node does not report the end.
    std::optional<ExtentId> polled_extent;
    /// If false, the broadcast is on disk.
    bool has_ended = true;
    bool is_restored = false;
    /// Of the last segment, the end, or the quorum's return.
    TimePoint update_time;
    TimerQueue::TimerId timer;
  };

  /// Returns null if `generation` has ended or has a successor.
  Broadcast* update_broadcast(const StreamName& name, uint64_t generation, bool has_ended,
                              TimePoint now);
  void interrupt_broadcast(Broadcast& broadcast, TimePoint now);
  void schedule_check(Broadcast& broadcast, TimePoint time);
  /// Erases the broadcast if its segments have stopped, and otherwise polls its cell.
  void check_broadcast(StreamId stream, TimePoint now);
  void erase_broadcast(StreamId stream);
  void save_broadcast(const Broadcast& broadcast) const;
  [[nodiscard]] Duration get_segment_timeout() const;
  [[nodiscard]] bool has_quorum_just_left(const CellSpec& cell, TimePoint now) const;

  StorageContext& context_;
  absl::btree_map<StreamId, Broadcast> broadcasts_;
  /// The keys of the `broadcasts_` that count as running. They are not checked.
  std::set<StreamId> interrupted_streams_;
};

}  // namespace zephyr::storage
