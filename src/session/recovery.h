#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <bitset>

#include "session/entry_key.h"
#include "session/session_context.h"

namespace zephyr {

/// Fetches the other members' entries for a registrar that has booted or joined its cell.
class Recovery {
 public:
  struct Peer {
    NodeId node;
    TimePoint next_request;
    uint64_t next_stream = 0;
    /// The peer's boot and state at the first page. A change restarts the transfer.
    BootId boot_id{};
    bool is_recovered = false;
    bool has_merged_former_cell = false;
    std::optional<session_proto::ReplacedMember> replaced_member;
    /// From the last complete transfer.
    std::optional<session_proto::ColdStartStatus> status;
    bool has_sent_state = false;
    bool has_sent_recovered_state = false;
    /// The last one that `refetch_restarted_peers` has seen.
    BootId advertised_boot_id{};
  };

  /// Sends nothing before `start_time`, the end of the registrar's silence.
  /// With `importing_region`, fetches only that region's names, from every member of `cell`.
  Recovery(SessionContext& context, CellSpec cell, TimePoint start_time,
           std::string importing_region = {});

  /// For a member that keeps voting in `cell`: fetches from the other members of `previous_cell`.
  static Recovery create_merge(SessionContext& context, const CellSpec& cell,
                               const CellSpec& previous_cell, TimePoint now);

  /// For a member of `cell` that starts cold: fetches from `member` only.
  static Recovery create_replaced_member_fetch(SessionContext& context, const CellSpec& cell,
                                               const session_proto::ReplacedMember& member,
                                               TimePoint now);

  /// For the sole member of `cell`: fetches from every node but `silent_nodes`; see
  /// `BanBackup`.
  static Recovery create_ban_restore(SessionContext& context, const CellSpec& cell,
                                     std::span<const NodeId> silent_nodes, TimePoint now);

  [[nodiscard]] const CellSpec& get_cell() const { return cell_; }

  /// Returns true if `reply` is the page that `source` was asked for; the caller merges it.
  bool accept_reply(NodeId source, const session_proto::StateReply& reply, TimePoint now);

  /// Every page has arrived from enough recovered other members to intersect every quorum.
  [[nodiscard]] bool has_recovered_quorum() const;
  /// The silence is over, and every page has arrived from those, or from all other members
  /// of the current cell.
  [[nodiscard]] bool is_complete() const;

  /// Every page has arrived from each peer that is still reachable.
  [[nodiscard]] bool has_heard_reachable_peers() const;

  /// Every page has arrived from each peer of the topology that can have copies of bans.
  [[nodiscard]] bool has_restored_bans() const;

  /// The silence is over.
  [[nodiscard]] bool has_started() const { return has_started_; }
  [[nodiscard]] std::span<const Peer> get_peers() const { return peers_; }

  /// Counts `source` as a holder of an epoch of `name`. Returns the highest of the holders'
  /// records once they are a quorum, which includes this member if `has_local_epoch`.
  std::optional<StreamRecord> add_epoch_holder(NodeId source, const StreamName& name,
                                               const StreamRecord& record, bool has_local_epoch);
  /// A recovered member has a ban, or its lifting, for `key`.
  void confirm_ban(EntryKey key) { confirmed_bans_.insert(key); }
  /// The recovered members have deleted the entry of `key`, which they do only after its ban.
  [[nodiscard]] bool has_ban_ended(EntryKey key) const {
    return has_recovered_quorum() && !confirmed_bans_.contains(key);
  }
  /// Frees up to `max_count` of the epochs without a quorum. Returns true if none is left.
  bool discard_pending_epochs(size_t max_count);

  /// Asks a peer that has sent a recovered state again after its next boot, in which it may take
  /// part in a cold start.
  void refetch_restarted_peers(TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct PendingEpoch {
    StreamRecord record;
    /// By index in `peers_`.
    std::bitset<max_cell_size> holders;
  };

  SessionContext& context_;
  CellSpec cell_;
  TimePoint start_time_;
  std::string importing_region_;
  bool is_merge_ = false;
  bool is_ban_restore_ = false;
  std::optional<uint64_t> replaced_cell_version_;
  bool has_started_ = false;
  uint64_t nonce_;
  std::vector<Peer> peers_;
  /// By name. Not a hash table, whose growth would move millions of names in one iteration.
  absl::btree_map<std::string, PendingEpoch> pending_epochs_;
  absl::btree_set<EntryKey> confirmed_bans_;
};

}  // namespace zephyr
