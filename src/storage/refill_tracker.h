#pragma once

#include <set>

#include "storage/repairer.h"

namespace zephyr::storage {

class RepairReports;

/// A store that has lost its disk answers listings, but does not know which segments it had. Each
/// other store may have their last copies until it confirms that its repair has finished. A store
/// with an empty data directory asks one node of each site whether it has run before.
class RefillTracker {
 public:
  /// Uses `reports` only after the constructor has returned.
  RefillTracker(StorageContext& context, BootId boot_id, const SegmentStore& store,
                const Repairer& repairer, const RepairReports& reports, TimePoint now);

  /// Call it before `RepairReports` learns of `nodes`, which makes the reports about them void.
  void handle_arrivals(const HolderSet& nodes, TimePoint now);
  void handle_check(const Caller& caller, const pb::CheckRefill& request, TimePoint now);
  /// Call it after every input.
  void save_changes();

  /// The stores that may have the only copies of segments from this node's former disk.
  [[nodiscard]] HolderSet list_unconfirmed_stores() const;

 private:
  /// What this node knew when it first saw a boot of another node.
  struct Arrival {
    BootId boot_id{};
    bool has_seen_earlier_boot = false;
    HolderSet reporters;
  };

  [[nodiscard]] bool is_reachable(NodeId node) const {
    return context_.view.find_node_status(node).has_value();
  }
  /// The reachable nodes to ask: the unconfirmed stores, or one of each site that has not answered.
  [[nodiscard]] HolderSet list_nodes_to_ask() const;
  [[nodiscard]] HolderSet list_other_nodes() const;
  /// This store has every segment that `store` has named as lacking its second copy.
  [[nodiscard]] bool has_dependent_segments(NodeId store) const;
  void record_disk_loss();
  void send_checks(TimePoint now);
  void handle_reply(NodeId node, const Reply& reply, TimePoint now);

  StorageContext& context_;
  const BootId boot_id_;
  const SegmentStore& store_;
  const Repairer& repairer_;
  const RepairReports& reports_;
  absl::btree_map<NodeId, Arrival> arrivals_;
  std::set<NodeId> unconfirmed_stores_;
  /// The checks from boots that the view does not have yet.
  absl::btree_map<NodeId, std::pair<Caller, pb::CheckRefill>> early_checks_;
  /// Named before their repair, so that no confirmation has to follow the last copy.
  absl::btree_map<NodeId, SegmentsByExtent> dependent_segments_;
  /// The nodes with a call, or its retry delay, in progress.
  std::set<NodeId> asked_nodes_;
  /// The sites that have not seen an earlier boot of this node.
  std::set<SiteId> answered_sites_;
  /// The data directory was empty, and no node is known to have seen an earlier boot.
  bool is_unchecked_ = false;
  bool has_segments_ = false;
  bool has_unsaved_changes_ = false;
};

}  // namespace zephyr::storage
