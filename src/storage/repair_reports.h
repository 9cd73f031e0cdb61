#pragma once

#include <absl/container/btree_set.h>

#include "storage/refill_tracker.h"
#include "storage/repairer.h"

namespace zephyr::storage {

/// Returns the first two of `stores` that are in different regions and satisfy `is_match`.
[[nodiscard]] HolderSet find_store_pair(const StorageContext& context, const HolderSet& stores,
                                        const std::function<bool(NodeId, NodeId)>& is_match);

/// Returns the `stores` in whose region no node passes `has_run`. Such a region may have recorded
/// alone before the others were added.
[[nodiscard]] HolderSet find_stores_of_unseen_regions(const StorageContext& context,
                                                      const HolderSet& stores,
                                                      const std::function<bool(NodeId)>& has_run);

/// The evidence, without an index quorum, that two silent stores do not hold the only copies of a
/// segment. A store reports to all nodes when its segments have been repaired after the departure
/// of another store. The report is void once any node has seen that other store again. Nodes keep
/// reports on disk, and pass those of absent stores on to nodes that arrive.
class RepairReports {
 public:
  RepairReports(StorageContext& context, const Repairer& repairer, const RefillTracker& refill,
                TimePoint now);

  /// The first call names every node as arrived or departed.
  void handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now);
  void handle_reports(const Caller& caller, const pb::RepairReports& request, TimePoint now);

  /// Call it after every input, so that a report leaves before an operator sees the repair's end.
  void report_finished_repair(TimePoint now);

  /// One of the two stores has reported the other's replacement, without exceptions.
  [[nodiscard]] bool is_pair_repaired(NodeId first, NodeId second) const;
  /// The same, but ignores the exceptions that are of another `stream` or in `listed_segments`.
  [[nodiscard]] bool is_pair_repaired(NodeId first, NodeId second, StreamId stream,
                                      const SegmentsByExtent& listed_segments) const;
  /// The stores that have reported the replacement of `store`, without exceptions.
  [[nodiscard]] HolderSet list_reporters(NodeId store) const;
  /// In any boot.
  [[nodiscard]] bool has_seen_node(NodeId node) const { return seen_nodes_.contains(node); }
  /// Adds what a caller without an index quorum needs to know about this store's absent partners.
  void add_absent_stores(pb::Response& response) const;

 private:
  /// The replaced store, and the reporter.
  using ReportKey = std::pair<NodeId, NodeId>;

  struct Report {
    TimePoint time;
    /// The exceptions: the segments whose repair has not finished, or is impossible.
    SegmentsByExtent dependent_segments;
    /// Equal in the first and the final report about one departure. Their times do not order them,
    /// because a delayed message makes a report seem newer.
    uint64_t series = 0;
    /// Repair had finished.
    bool is_final = false;
  };

  /// From another node, whose response took an unknown part of the call's duration.
  struct Sighting {
    /// Passed on to other nodes, so that no chain of messages makes a sighting newer.
    TimePoint earliest_time = TimePoint::min();
    TimePoint latest_time = TimePoint::min();
  };

  static pb::RepairReports::Report encode_report(const ReportKey& key, const Report& report);
  static Report decode_report(const pb::RepairReports::Report& report, TimePoint time);

  [[nodiscard]] bool is_repaired() const { return repairer_.get_single_region_count() == 0; }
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
  /// Returns true if an absent store still lacks this node's final report. With
  /// `allows_unfinished_repair`, a report may precede the copies, so that it is not lost if this
  /// node fails just after the last one.
  bool report_repairs(bool allows_unfinished_repair, TimePoint now);
  void send_reports(TimePoint now);
  void send_message(NodeId node, const pb::Request& request, TimePoint now);
  void load_state(TimePoint now);
  void save_state();

  StorageContext& context_;
  const Repairer& repairer_;
  const RefillTracker& refill_;
  /// Those that are not void.
  absl::btree_map<ReportKey, Report> reports_;
  absl::btree_map<NodeId, Sighting> sightings_;
  HolderSet seen_nodes_;
  /// The stores that may have recorded with one region, and have not been seen with two.
  absl::btree_set<NodeId> single_region_stores_;
  /// The nodes that get the reports in the next update.
  absl::btree_set<NodeId> uninformed_nodes_;
  bool has_unsaved_changes_ = false;
  /// A report was withheld while local segments lacked their second copy.
  bool is_awaiting_repair_ = false;
  bool is_update_scheduled_ = false;
};

}  // namespace zephyr::storage
