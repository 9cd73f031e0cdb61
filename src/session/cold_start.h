#pragma once

#include "session/node_survey.h"
#include "session/recovery.h"

namespace zephyr {

/// Decides how a recovery ends if too few members have kept voting; see docs/internals/sessions.md.
///
/// If the intact disks intersect every quorum, they have every entry, and the tickets stay valid.
/// Otherwise the quorum is lost, and the cell is reset: its tickets become void.
/// Both cases open a new incarnation. A reset needs the answer of every
/// node, or else a declared incarnation.
class ColdStart {
 public:
  /// What the local disk was at the start of the recovery.
  struct LocalDisk {
    uint64_t counter = 0;
    bool is_damaged = false;
    /// See `session_proto::ColdStartStatus`.
    bool has_missed_merge = false;
    /// See `session_proto::StateReply`.
    bool has_merged_former_cell = false;
    uint64_t former_counter = 0;
    std::optional<session_proto::ReplacedMember> replaced_member;
  };

  /// `declared_incarnation` is 0 unless the operator has declared the quorum lost.
  ColdStart(SessionContext& context, GenerationFloor& floor, const NodeSurvey& survey,
            CellSpec cell, LocalDisk disk, uint64_t declared_incarnation);

  /// Describes the local disk and the declaration to another member.
  void write_status(session_proto::ColdStartStatus& status) const;

  /// Fetches the entries of the member that a newcomer has replaced, if the quorum is lost without
  /// them. A reset would need the answer of that node too.
  void fetch_replaced_member(const Recovery& recovery, TimePoint now);
  /// As `Recovery::accept_reply`, for that transfer.
  bool accept_reply(NodeId source, const session_proto::StateReply& reply, TimePoint now) {
    return replaced_member_fetch_ && replaced_member_fetch_->accept_reply(source, reply, now);
  }
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return replaced_member_fetch_ ? replaced_member_fetch_->get_next_wakeup() : never;
  }

  /// Returns true if the tickets have just become void. The caller then repeats `recovery`, whose
  /// replies show that the members know it.
  bool try_reset_cell(const Recovery& recovery, uint64_t time_s);
  /// The quorum is lost or may be, and only a silent node or a declaration can end the recovery.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }

  [[nodiscard]] bool is_complete(const Recovery& recovery) const;
  /// Raises the floor, unless the cell has been reset or is the first of its deployment.
  void open_incarnation(const Recovery& recovery);
  /// Resets the cell of a sole member that votes already, if a late answer shows its disk as lost.
  /// Returns true if it does.
  bool try_reset_sole_member();

 private:
  [[nodiscard]] bool has_lost_local_disk() const;
  /// A sole member cannot tell its disk from a snapshot, after which its cell may have had other
  /// tickets or other members. Any other node can.
  [[nodiscard]] bool awaits_first_answer() const;
  /// The counter of `peer` is lower than a node has witnessed.
  [[nodiscard]] bool is_behind_witnesses(const Recovery::Peer& peer) const;
  [[nodiscard]] bool awaits_replaced_member() const;
  [[nodiscard]] bool has_entries_of_replaced_member() const;
  [[nodiscard]] std::vector<NodeId> list_lost_members(const Recovery& recovery) const;
  /// The lost disks and the member that the last step has removed can be a former quorum, whose
  /// entries no other member has merged.
  [[nodiscard]] bool may_lack_former_quorum(const Recovery& recovery,
                                            std::span<const NodeId> lost_members) const;
  [[nodiscard]] bool has_lost_quorum(const Recovery& recovery) const;
  [[nodiscard]] uint64_t get_declared_incarnation(const Recovery& recovery) const;
  void reset_cell();
  void log_blockage(std::span<const NodeId> lost_members) const;

  SessionContext& context_;
  GenerationFloor& floor_;
  const NodeSurvey& survey_;
  CellSpec cell_;
  LocalDisk disk_;
  /// The lowest incarnation that a reset may open; 0 while no reset is needed.
  uint64_t declared_incarnation_;
  std::optional<Recovery> replaced_member_fetch_;
  bool is_blocked_ = false;
  bool has_reset_cell_ = false;
};

}  // namespace zephyr
