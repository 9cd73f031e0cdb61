#pragma once

#include <set>

#include "storage/catalog/catalog_pull.h"
#include "storage/catalog/recent_boots.h"
#include "storage/catalog/store_positions.h"

namespace zephyr::storage {

/// Brings a member's shards up to date after a boot, when its disk may be empty or stale, and after
/// a change of their members.
///
/// A shard is *recovered*, and votes, once it has the records of a read quorum of recovered other
/// members, or of all other members, or of a majority after `zephyr recover` or at the start of an
/// added cell. It is *settled* once it also has the catalog's history: from a read quorum of
/// settled members, or else from the records and the store of every node. A disk can be a snapshot
/// from before later commits, so its shards are *unverified* until they have the records of a
/// verified member or the answer of every node, or the operator has run `zephyr recover`.
class ShardRecovery {
 public:
  /// `has_index` is the result of `migrate_extent_index`.
  ShardRecovery(StorageContext& context, CatalogTable& table, BootId boot_id, bool has_index,
                TimePoint now);

  void reload_topology(TimePoint now);
  /// See `Storage::handle_start`.
  void handle_start(TimePoint now) { start_round(now); }
  void handle_network_change(TimePoint now) { start_pulls(now); }
  /// The table has lost its records. The shards recover as after a boot with an empty disk.
  void handle_loss(TimePoint now);

  [[nodiscard]] bool is_recovered() const;
  [[nodiscard]] bool is_recovered(const ShardId& id) const { return shards_.at(id).is_recovered; }
  /// The shard is settled, or the nodes that have not answered cannot hide an acknowledged segment.
  /// `has_entries` is about the stream in question.
  [[nodiscard]] bool has_history(const ShardId& id, bool has_entries) const;
  [[nodiscard]] bool is_unverified(const ShardId& id) const { return shards_.at(id).is_unverified; }
  /// The shard is likely to make progress without the return of any node.
  [[nodiscard]] bool is_starting(const ShardId& id) const;
  /// A shard has not recovered, although enough of its members are reachable or may still be found.
  [[nodiscard]] bool is_catching_up() const;
  [[nodiscard]] bool has_older_release(const ShardId& id) const;
  /// Fills the fields of a first page that describe this node.
  void describe_state(NodeId caller, BootId caller_boot_id, catalog_pb::Response& page,
                      TimePoint now);
  void describe_vote(const ShardId& id, catalog_pb::Response& response, TimePoint now);
  [[nodiscard]] size_t count_unrecovered_shards() const;
  [[nodiscard]] uint64_t get_unrecovered_cell_mask() const;
  /// A shard has neither kept its disk nor recovered, other than by a declaration.
  [[nodiscard]] bool lacks_records() const;
  [[nodiscard]] size_t count_unsettled_shards() const;

 private:
  struct Shard {
    HolderSet members;
    bool is_recovered = false;
    bool is_settled = false;
    /// The disk has the history of this shard with these members: it has gained it since the boot,
    /// or had it then and was not known to be restored from a backup.
    bool is_intact = false;
    bool is_unverified = false;
    /// The disk has never had the history of these streams, so its survival proves nothing.
    bool is_new_member = false;
    /// The shard's region was added during this boot, and the shard lacks its history.
    bool is_region_new = false;
    /// The running node has seen the shard's creation with these members, so it has lost no vote.
    bool is_first_member = false;
    /// Since the start of the recovery.
    bool is_loss_declared = false;
  };

  /// What this node has pulled from another, or from its own store.
  struct Source {
    /// The source's own shards at the start of the last pull of its records.
    std::map<ShardId, Shard> shards;
    bool has_records = false;
    bool has_inventory = false;
    bool is_older_release = false;
    bool has_earlier_state = false;
    bool has_marker = false;
    bool is_restored = false;
    bool has_unverified_shard = false;
    bool has_seen_restart = false;
    /// The pull in progress.
    std::shared_ptr<CatalogPull> pull;
    bool has_failed = false;
    TimePoint next_pull_time = TimePoint::min();

    [[nodiscard]] bool is_answering() const { return pull && !has_failed && !is_older_release; }
    [[nodiscard]] bool may_be_rolled_back() const { return is_restored || has_unverified_shard; }
  };

  /// The state that shard `id` with `members` takes over from those of `previous_shards` that have
  /// its streams. Empty unless they have all of them, and each is one step away.
  static std::optional<Shard> inherit_shard(const std::map<ShardId, Shard>& previous_shards,
                                            const ShardId& id, const HolderSet& members);
  /// Forgets the sources, and pulls again.
  void start_round(TimePoint now);
  void start_pulls(TimePoint now);
  /// Adds the nodes whose later state can let shard `id` recover or gain its history.
  void add_awaited_sources(const ShardId& id, std::set<NodeId>& nodes) const;
  /// Starts the pull that `node` needs next, if that is due. Otherwise returns its time, or
  /// `never`.
  TimePoint continue_source(NodeId node, bool is_needed_member, bool needs_history, TimePoint now);
  void start_pull(NodeId node, bool is_inventory, TimePoint now);
  void finish_pull(NodeId node, bool is_inventory, const std::optional<catalog_pb::Response>& state,
                   const Reply& reply, TimePoint now);
  void update_shard(const ShardId& id, Shard& shard);
  void save_marker(TimePoint now);
  /// The state of `id` at `node`, if that has been pulled and has the same members.
  [[nodiscard]] const Shard* find_peer_shard(NodeId node, const ShardId& id) const;
  /// Whether a change of the source `node` can change the state of a shard.
  [[nodiscard]] bool can_change_shards(NodeId node) const;
  [[nodiscard]] bool has_unverified_shard() const;
  [[nodiscard]] bool needs_history() const;
  [[nodiscard]] const Source& get_source(NodeId node) const;

  StorageContext& context_;
  CatalogTable& table_;
  StorePositions positions_;
  std::map<ShardId, Shard> shards_;
  std::map<NodeId, Source> sources_;
  /// Of all shards of the topology.
  std::set<std::string> regions_;
  uint64_t region_digest_ = 0;
  /// After a loss of the table: the time at which the votes from before it have expired.
  TimePoint first_pull_time_ = TimePoint::min();
  /// Until then, the nodes that are running may not be in the network view yet.
  TimePoint discovery_end_time_ = never;
  BootId boot_id_;
  RecentBoots recent_boots_;
  TimerQueue::TimerId timer_;
  bool is_discovering_ = true;
  bool has_earlier_state_ = false;
  /// The disk is a backup, so both the catalog and the store may lack acknowledged segments.
  bool is_restored_ = false;
  /// The `History` message in the table.
  std::optional<Bytes> marker_;
};

}  // namespace zephyr::storage
