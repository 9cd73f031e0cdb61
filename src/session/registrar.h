#pragma once

#include <absl/container/flat_hash_map.h>

#include "session/ban_backup.h"
#include "session/ban_request_log.h"
#include "session/cold_start.h"
#include "session/disk_announcer.h"
#include "session/entry_deleter.h"
#include "session/entry_import.h"
#include "session/entry_merge.h"
#include "session/entry_table.h"
#include "session/generation_floor.h"
#include "session/lease_table.h"
#include "session/orphan_tracker.h"
#include "session/recovery.h"
#include "session/release_log.h"

namespace zephyr {

/// One request of one edge.
struct Requester {
  EdgeId edge;
  uint64_t request_id = 0;
  /// See `session_proto::Reservation`.
  bool is_for_moderation = false;

  auto operator<=>(const Requester&) const = default;
};

/// The claimant of a stream's highest epoch.
struct SessionHolder {
  Requester requester;
  Epoch epoch;
  /// See `session_proto::Claim`.
  bool has_closed_earlier_attempts = false;
  session_proto::Phase phase = session_proto::PHASE_CLAIMED;
  bool has_vote = false;

  /// The edge may have accepted the session, and has not said so.
  [[nodiscard]] bool awaits_report() const {
    return has_vote && phase == session_proto::PHASE_CLAIMED;
  }
};

/// This node's part in one cell: a max-register per stream whose votes are backed by leases. On a
/// node that is not a member, it only tells outdated senders the current membership.
class Registrar {
 public:
  Registrar(SessionContext& context, KeyValueStore& store, GenerationFloor& floor,
            NodeSurvey& survey, const CellSpec& cell, TimePoint now);
  Registrar(const Registrar&) = delete;
  Registrar& operator=(const Registrar&) = delete;

  [[nodiscard]] const CellSpec& get_cell() const { return cell_; }
  /// Unless `is_single_step`, the registrar starts over as after a boot.
  void set_membership(const CellSpec& cell, bool is_single_step, TimePoint now);

  void handle_survey_reply(TimePoint now);
  /// Handles a state reply whose `importing_region` is that of this cell.
  void handle_import_reply(NodeId source, const session_proto::Message& message, TimePoint now);
  /// Handles every message of the cell but renewals.
  void handle_message(NodeId source, const session_proto::Message& message,
                      const MessageArrival& arrival, TimePoint now);

  [[nodiscard]] std::optional<StreamRecord> find_record(const StreamName& name) const;
  [[nodiscard]] size_t get_entry_count() const { return table_.get_entries().size(); }
  [[nodiscard]] uint64_t get_unpacked_entry_count() const {
    return table_.get_entries().get_unpacked_count();
  }
  [[nodiscard]] bool is_recovered() const { return !recovery_; }
  [[nodiscard]] bool is_merging() const { return merge_.has_value(); }
  [[nodiscard]] bool is_member() const { return is_member_; }
  /// The registrar votes as a sole member, and a late answer may show that its disk is stale.
  [[nodiscard]] bool needs_survey() const { return is_voting() && cold_start_; }
  /// See `ColdStart::is_blocked`.
  [[nodiscard]] bool is_blocked() const { return cold_start_ && cold_start_->is_blocked(); }
  [[nodiscard]] bool is_ready() const { return !recovery_ && next_readiness_check_ == never; }

  void handle_network_change(TimePoint now) {
    if (is_member_) {
      releases_.update_peers(cell_, now);
      announcer_.handle_network_change();
      ban_backup_.select_recipient(cell_, now);
    }
  }
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  /// A reservation as of its arrival; see `session_proto::Answer`.
  struct PendingReservation {
    uint64_t generation = 0;
    std::optional<TimePoint> conflict_time;
    uint64_t epoch_generation = 0;
    bool lifts_ban = false;
  };

  static session_proto::RefusalReason get_supersession_reason(const Epoch& higher_epoch);
  static bool is_same_broadcast(const Epoch& left, const Epoch& right) {
    return left.generation == right.generation && left.start_nonce == right.start_nonce;
  }

  [[nodiscard]] bool is_voting() const { return is_member_ && !recovery_; }
  /// The cell is that of the deployment, not only of a topology file.
  [[nodiscard]] bool is_cell_committed() const {
    return !context_.view.get_topology().is_provisional();
  }
  [[nodiscard]] bool can_finish_recovery() const;
  /// This sole member has started without the answer of `node`, which may show that its disk is
  /// stale.
  [[nodiscard]] bool awaits_witness(NodeId node) const {
    return needs_survey() && survey_.awaits_answer(node);
  }

  /// Handles the state requests and replies of an `EntryMerge`.
  void handle_merge_message(NodeId source, const session_proto::Message& message, TimePoint now);
  /// The same for `ColdStart::fetch_replaced_member`.
  void handle_replaced_member_message(NodeId source, const session_proto::Message& message,
                                      TimePoint now);
  void advance_merges(TimePoint now);
  /// Handles the messages of a `BanBackup`, at either end.
  void handle_ban_message(NodeId source, const session_proto::Message& message, TimePoint now);
  void handle_request(const EdgeId& edge, const session_proto::Request& request, TimePoint now);
  void handle_reservation(const Requester& requester, RegistrarEntry& entry,
                          const session_proto::Reservation& reservation, bool has_ban,
                          TimePoint now);
  /// Returns the level of the answer to `reservation`.
  uint64_t reserve_generation(RegistrarEntry& entry, const session_proto::Reservation& reservation);
  void handle_claim(const Requester& requester, RegistrarEntry& entry,
                    const session_proto::Claim& claim, TimePoint now);
  /// Votes once no lower session can hold a lease, also if there is a higher epoch by then. With
  /// `sets_ban`, refuses if a higher ticket may exist.
  void handle_stop(const Requester& requester, RegistrarEntry& entry, const Epoch& epoch,
                   bool sets_ban, TimePoint now);
  void handle_epoch_query(const Requester& requester, RegistrarEntry& entry,
                          const session_proto::Claim& query, TimePoint now);
  /// For `state`, see `SessionListener::handle_broadcast_fact`.
  void report_acceptance(const RegistrarEntry& entry, const Epoch& epoch, NodeId ingest_node,
                         StreamState state);
  void add_stored_end(const RegistrarEntry& entry);
  /// Repeats the facts of `last_stored_ends_`, which a power loss may have kept from the log.
  void report_stored_ends();
  /// Reports those of `revoked_votes_` whose revocations no longer delay a successor.
  void report_revoked_votes();
  /// Answers every request of `key` that has waited for a disk.
  void handle_sync(EntryKey key, TimePoint now);
  /// Answers the reservations of `key` if its entry is synced.
  void answer_reservations(EntryKey key, TimePoint now);
  /// Sends the votes for `key` that no longer wait for anything.
  void answer_requests(EntryKey key);
  /// A lower session may hold a lease and still get frames from its client.
  [[nodiscard]] bool awaits_revocation(EntryKey key, const SessionHolder& holder) const;
  [[nodiscard]] uint64_t get_highest_generation(const RegistrarEntry& entry) const {
    return std::max({entry.get_generation(), entry.ban.generation, context_.generation_floor});
  }
  void merge_ban(RegistrarEntry& entry, const Ban& ban);
  /// Does nothing unless `epoch` is that of `entry`.
  void merge_acceptance(RegistrarEntry& entry, const Epoch& epoch,
                        session_proto::Acceptance acceptance);
  void merge_bans(const google::protobuf::RepeatedPtrField<session_proto::Entry>& entries);
  [[nodiscard]] bool is_banned(const RegistrarEntry& entry) const;
  /// Revokes the holder if `record` supersedes or ends its epoch.
  void merge_record(RegistrarEntry& entry, StreamRecord record, TimePoint now);
  RegistrarEntry* merge_entry(const session_proto::Entry& input, TimePoint now);
  /// The same, without those parts of `input` that may be older than a deleted entry of its name.
  RegistrarEntry* merge_undeleted_entry(session_proto::Entry input, TimePoint now);
  /// Merges an entry of a state reply. An epoch that may be older than a deleted entry needs
  /// a recovered member or a quorum with an epoch of its name, since only a minority is restored.
  void merge_recovery_entry(NodeId source, bool is_source_recovered, session_proto::Entry input,
                            TimePoint now);
  /// Takes the vote or the request of the holder of `key`, if there is one.
  void revoke_holder(EntryKey key, session_proto::RefusalReason reason);
  /// Only a sole member has to: any other quorum has a member that refuses them.
  void revoke_void_tickets(TimePoint now);
  void remove_edge(const EdgeId& edge, TimePoint now);

  session_proto::StateReply& start_state_reply(session_proto::Message& message,
                                               const session_proto::StateRequest& request) const;
  /// A request names the id at which its page starts, so a page ends only between ids.
  [[nodiscard]] bool continues_page(const EntryTable::Iterator& entry, bool has_room) const {
    return entry != table_.get_entries().end() && (has_room || entry->first.collision_index > 0);
  }
  void set_next_page(session_proto::StateReply& reply, const EntryTable::Iterator& entry) const;
  void send_state(NodeId destination, const session_proto::StateRequest& request, TimePoint now);
  /// Stops voting for `entry`, whose name has moved. Returns false while a lease on it may be left.
  bool try_release_name(const RegistrarEntry& entry, TimePoint now);
  void send_moved_entries(NodeId destination, const session_proto::StateRequest& request,
                          TimePoint now);
  void advance_recovery(TimePoint now);
  void finish_recovery(TimePoint now);

  [[nodiscard]] bool is_unused(const RegistrarEntry& entry, TimePoint now) const;
  /// The ticket of `epoch` may be older than a deleted or lost entry of the name.
  [[nodiscard]] bool may_be_forgotten(const RegistrarEntry& entry, const Epoch& epoch) const;
  void confirm_deletion(NodeId source, const session_proto::DeletionRequest& request,
                        TimePoint now);
  /// Forgets the epochs on this member's disk that the others have deleted since, as after a
  /// restore. Examines one batch from `cleanup_position_` on; returns true after the last.
  bool delete_unconfirmed_epochs();

  void handle_orphans(NodeId source, const session_proto::EntryList& orphans, TimePoint now);
  /// Returns true if the report completes a quorum and the session has been ended.
  bool try_end_orphan(RegistrarEntry& entry, NodeId reporter, TimePoint now);
  void report_orphans(TimePoint now);
  void send_to_peers(session_proto::Message& message, TimePoint now);

  SessionContext& context_;
  GenerationFloor& floor_;
  NodeSurvey& survey_;
  CellSpec cell_;
  bool is_member_ = false;
  /// Until this time, leases from an earlier boot or membership may still be valid.
  TimePoint former_lease_end_;
  /// The same, but for leases whose quorum need not intersect one of `cell_`.
  TimePoint silence_end_;
  std::optional<Recovery> recovery_;
  /// Numbers the recoveries of this boot; see `RegistrarEntry::confirming_recovery`.
  uint64_t recovery_number_ = 0;
  /// Set once `recovery_` is complete, and takes no further reply.
  std::optional<EntryKey> cleanup_position_;
  TimePoint next_cleanup_ = immediately;
  std::optional<EntryMerge> merge_;
  /// Runs after the replacement of a member, so that a lost disk beside a newcomer that has not
  /// recovered is no lost quorum.
  std::optional<EntryMerge> replacement_merge_;
  /// The last step has removed this member while it was voting, so the others may merge from it.
  bool is_merge_source_ = false;
  /// Set during a recovery in `CellPhase::importing`.
  std::optional<EntryImport> import_;
  /// Set during a recovery, and after that of a sole member.
  std::optional<ColdStart> cold_start_;
  /// Set from the reset of a sole member until it has read its bans back.
  std::optional<Recovery> ban_restore_;
  /// The sender and the nonce of a `session_proto::BanCopy` that awaits its commit.
  std::optional<std::pair<NodeId, uint64_t>> ban_receipt_;
  TimePoint recovery_end_;
  /// As of the last message or `advance_time`; see `SessionContext::get_time_s`.
  uint64_t time_s_ = 0;
  TimePoint next_readiness_check_ = never;
  /// Has every entry whose session has not ended and has no holder.
  OrphanTracker orphans_;
  BanBackup ban_backup_{context_, std::bind_front(&Registrar::handle_sync, this)};
  /// By start time: the last accepted broadcasts that had ended before the boot. Empty after the
  /// recovery.
  absl::btree_set<std::pair<uint64_t, EntryKey>> last_stored_ends_;
  EntryTable table_;
  LeaseTable leases_;
  EntryDeleter deleter_;
  DiskAnnouncer announcer_{context_, table_, std::bind_front(&Registrar::awaits_witness, this)};
  ReleaseLog releases_{context_, table_};
  BanRequestLog ban_requests_{2 * context_.config.quorum_timeout};
  absl::flat_hash_map<EntryKey, SessionHolder> holders_;
  /// The epochs of former holders for which `SessionHolder::awaits_report` holds.
  absl::btree_map<std::pair<EntryKey, Requester>, Epoch> revoked_votes_;
  /// Ticket requests that wait for their entry to be synced.
  absl::btree_map<std::pair<EntryKey, Requester>, PendingReservation> reservations_;
  /// Stops that wait for that, and for the revocations of their entry.
  absl::btree_set<std::pair<EntryKey, Requester>> stops_;
};

}  // namespace zephyr
