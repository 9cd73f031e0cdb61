#pragma once

#include "storage/catalog/shard_recovery.h"

namespace zephyr::storage {

/// Gives a running member the commits that a write quorum has made without it. Each round pulls the
/// differing records of its recovered shards from their other members, one member at a time.
class ShardComparison {
 public:
  ShardComparison(StorageContext& context, CatalogTable& table, const ShardRecovery& recovery,
                  BootId boot_id, TimePoint now);

  /// The return of another member advances the next round, since this node may have been cut off.
  void handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now);

 private:
  /// The recovered shards of this node and `member` in which a commit does not need every member.
  [[nodiscard]] std::vector<ShardId> list_common_shards(NodeId member) const;
  void schedule_round(TimePoint time);
  void start_round(TimePoint now);
  void pull_next_member(TimePoint now);

  StorageContext& context_;
  CatalogTable& table_;
  const ShardRecovery& recovery_;
  BootId boot_id_;
  /// Those that the round in progress has yet to pull.
  std::vector<NodeId> remaining_members_;
  /// Null between two rounds.
  std::shared_ptr<CatalogPull> pull_;
  TimerQueue::TimerId timer_;
  TimePoint round_start_time_;
  Duration round_duration_{};
  /// A member has returned since `round_start_time_`.
  bool has_returned_member_ = false;
};

}  // namespace zephyr::storage
