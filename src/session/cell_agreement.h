#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/key_value_store.h"
#include "session/cell_report_exchange.h"
#include "session/node_survey.h"

namespace zephyr {

/// Decides which cells this node uses, whatever its topology file says; see docs/sessions.md.
///
/// The file's cells are provisional after a boot. A cell is established by a node that already
/// uses it, or once its members and enough members of the former cells have booted with it.
class CellAgreement {
 public:
  /// `is_single_step` is false unless the quorums of `cell` intersect those of its predecessor.
  using ChangeCallback =
      std::function<void(const CellSpec& cell, bool is_single_step, TimePoint now)>;

  CellAgreement(SessionContext& context, KeyValueStore& store, const NodeSurvey& survey,
                ChangeCallback handle_change, TimePoint now);

  /// Applies the cells of a reloaded topology file, or changes nothing and returns the reason.
  Result<void> reload_cells(const Topology& topology, TimePoint now);
  /// Adopts what `message` tells of newer cells. Returns false if its body must be ignored.
  bool handle_message(NodeId source, const session_proto::Message& message, TimePoint now);
  /// Treats the file of this boot as a reload, if the deployment uses another cell for `region`.
  void handle_recovered_registrar(const std::string& region, TimePoint now);
  void handle_network_change();
  /// Returns the regions whose provisional cell only an answer from a member of a release up to
  /// 0.3.0 can confirm, once per `heartbeat_interval`.
  std::vector<std::string> take_unconfirmed_regions() {
    return std::exchange(unconfirmed_regions_, {});
  }

  [[nodiscard]] bool is_provisional(const std::string& region) const;
  /// The cell is provisional although a member has sent a report. Members of releases up to 0.3.0
  /// send none, and confirm the cell with their first answer to a request.
  [[nodiscard]] bool awaits_agreement(const std::string& region) const;
  /// Every quorum of `cell` has a member that runs with another set of regions.
  [[nodiscard]] bool has_lost_quorum_to_other_regions(const CellSpec& cell) const;
  /// A former cell may still have a quorum, or the only copy of an entry, for names of `region`.
  [[nodiscard]] bool has_former_cell(const std::string& region) const;
  /// A quorum of such a cell has left the topology, so no handover has all of its entries.
  [[nodiscard]] bool has_lost_former_entries(const std::string& region) const;

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct FormerCell {
    CellState state;
    /// When its last lease has expired; `never` while a quorum may still grant one.
    TimePoint expiry = never;
  };

  void load_cells();
  [[nodiscard]] bool has_member_without_report(const CellSpec& cell) const;
  /// Returns the cell to use if the file has `configured`.
  [[nodiscard]] Result<CellSpec> resolve_cell(const CellSpec& configured,
                                              const Topology& topology) const;
  void keep_cell(const CellSpec& configured, const Topology& topology);
  [[nodiscard]] bool precedes_provisional_cell(const CellState& former) const;
  void merge_report(NodeId source, const CellReport& report, TimePoint now);
  void merge_older_release_cell(NodeId source, CellState& remote, TimePoint now);
  /// Whether `cell`, which an older release uses, lacks a member for its first recovery.
  [[nodiscard]] bool is_recovery_blocked(const CellState& cell) const;
  /// Whether this node's file, which does not lag behind `cell`, lacks a member that a recovery
  /// needs.
  [[nodiscard]] bool lacks_recovery_members(const CellSpec& cell) const;
  /// Whether `cell` cannot recover, and this node is a member of it or, once no member runs it, of
  /// the file's cell.
  [[nodiscard]] bool must_replace_cell(const CellState& cell) const;
  /// Whether the last report of a member has `cell` as established.
  [[nodiscard]] bool has_running_member(const CellState& cell) const;
  void merge_cell(const CellState& remote, TimePoint now);
  /// Whether `remote` is the file's default cell, and this node has kept another one in its place.
  [[nodiscard]] bool rivals_kept_cell(const CellState& remote) const;
  /// Returns `cell` with a term above those of the obsolete cells that it has replaced.
  [[nodiscard]] CellState supersede_obsolete_cells(CellState cell) const;
  void add_activated_cell(const CellState& cell);
  /// Successors of `former` have voted for all of its names.
  [[nodiscard]] bool is_retired(const CellState& former) const;
  void set_cell(CellState next, TimePoint now);
  void add_former_cell(const CellState& state);
  [[nodiscard]] const CellState* find_newest_former_cell(const CellState& cell) const;
  void try_establish_cell(const CellState& cell, TimePoint now);
  void expire_former_cells(TimePoint now);
  using MemberPredicate = std::function<bool(NodeId, const CellReport&)>;
  /// Counts the members of `cell` that have left the topology or pass `predicate`.
  [[nodiscard]] size_t count_members(const CellSpec& cell, const MemberPredicate& predicate) const;
  /// Whether every quorum of `cell` has such a member.
  [[nodiscard]] bool intersects_every_quorum(const CellSpec& cell,
                                             const MemberPredicate& predicate) const {
    return count_members(cell, predicate) >= get_recovery_quorum_size(cell);
  }
  void publish_report();
  void save_cells();

  SessionContext& context_;
  KeyValueStore& store_;
  const NodeSurvey& survey_;
  ChangeCallback handle_change_;
  CellReportExchange exchange_;
  /// By region: the cells of the last topology file.
  std::map<std::string, CellSpec> configured_cells_;
  /// The regions for which `handle_recovered_registrar` has not run since that file was read.
  std::set<std::string> unchecked_regions_;
  /// Includes the stored cell of a region while that region's cell is provisional.
  std::vector<FormerCell> former_cells_;
  /// The stored cells that a release up to 0.3.0 may have replaced. Only their terms matter.
  std::vector<CellState> obsolete_cells_;
  /// By region digest and region; see `session_proto::CellReport`.
  std::map<std::pair<uint64_t, std::string>, CellState> activated_cells_;
  /// The regions whose cell has stayed although the last topology file gives another one.
  std::set<std::string> kept_regions_;
  std::vector<std::string> unconfirmed_regions_;
  /// Until then the running nodes have time to report their cells.
  TimePoint silence_end_;
  TimePoint next_check_;
  TimePoint last_check_ = TimePoint::min();
  TimePoint next_commit_ = never;
  Bytes stored_value_;
  bool has_older_release_key_ = false;
  bool is_stored_ = true;
  bool is_committing_ = false;
  bool has_logged_other_regions_ = false;
  bool has_logged_removed_members_ = false;
};

}  // namespace zephyr
