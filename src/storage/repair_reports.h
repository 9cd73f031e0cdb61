#pragma once

#include <absl/container/btree_set.h>

#include "storage/storage_context.h"

namespace zephyr::storage {

/// Returns the first two of `stores` that are in different regions and satisfy `is_match`.
[[nodiscard]] HolderSet find_store_pair(const StorageContext& context, const HolderSet& stores,
                                        const std::function<bool(NodeId, NodeId)>& is_match);

/// The evidence, without an index quorum, that two silent stores do not hold the only copies of a
/// segment. A store reports to all nodes when its segments have been repaired after the departure
/// of another store. The report is void once any node has seen that other store again. Nodes keep
/// reports on disk, and pass those of absent stores on to nodes that arrive.
class RepairReports {
 public:
  /// `is_repaired` says whether every local segment has a reachable copy in another region.
  RepairReports(StorageContext& context, std::function<bool()> is_repaired, TimePoint now);

  void handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now);
  void handle_reports(const Caller& caller, const pb::RepairReports& request, TimePoint now);

  /// Call it after every input, so that a report leaves before an operator sees the repair's end.
  void report_finished_repair(TimePoint now);

  /// One of the two stores has reported the other's replacement.
  [[nodiscard]] bool is_pair_repaired(NodeId first, NodeId second) const {
    return reports_.contains({first, second}) || reports_.contains({second, first});
  }
  /// The unreachable nodes that this node has seen in any boot. Others may never have run.
  [[nodiscard]] HolderSet list_departed_nodes() const;

 private:
  /// The replaced store, and the reporter.
  using ReportKey = std::pair<NodeId, NodeId>;

  /// From another node, whose response took an unknown part of the call's duration.
  struct Sighting {
    /// Passed on to other nodes, so that no chain of messages makes a sighting newer.
    TimePoint earliest_time = TimePoint::min();
    TimePoint latest_time = TimePoint::min();
  };

  [[nodiscard]] bool is_reachable(NodeId node) const;
  /// The latest time at which this node, or one that has told it, saw `node`.
  [[nodiscard]] std::optional<TimePoint> find_sighting(
      NodeId node, TimePoint now, TimePoint Sighting::* bound = &Sighting::latest_time) const;
  void add_sighting(NodeId node, pb::RepairReports& message, TimePoint now) const;
  void merge_sightings(const pb::RepairReports& response, TimePoint call_time, TimePoint now);
  void merge_reports(const pb::RepairReports& message, TimePoint now);
  /// Erases the reports that `node` was replaced which are no newer than `sighting_time`.
  void erase_void_reports(NodeId node, TimePoint sighting_time);

  void schedule_update(TimePoint now);
  /// Returns true if an absent store still lacks this node's report.
  bool report_repairs(TimePoint now);
  void send_reports(TimePoint now);
  void send_message(NodeId node, const pb::Request& request, TimePoint now);
  void load_state(TimePoint now);
  void save_state();

  StorageContext& context_;
  std::function<bool()> is_repaired_;
  /// The time of each report that is not void.
  absl::btree_map<ReportKey, TimePoint> reports_;
  absl::btree_map<NodeId, Sighting> sightings_;
  HolderSet seen_nodes_;
  /// The nodes that get the reports in the next update.
  absl::btree_set<NodeId> uninformed_nodes_;
  bool has_unsaved_changes_ = false;
  /// A report was withheld while local segments lacked their second copy.
  bool is_awaiting_repair_ = false;
  bool is_update_scheduled_ = false;
};

}  // namespace zephyr::storage
