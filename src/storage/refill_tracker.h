#pragma once

#include <set>

#include "storage/repairer.h"

namespace zephyr::storage {

class RepairReports;

/// A store that has lost its disk answers listings, but does not know which segments it had. Each
/// other store may have their last copies until it confirms that its repair has finished. The same
/// holds for a restored backup. Each store announces the end of its log to one node of each site,
/// and after a boot asks them whether it has run before, and with a longer log.
class RefillTracker {
 public:
  /// Uses `reports` only after the constructor has returned.
  RefillTracker(StorageContext& context, BootId boot_id, const SegmentStore& store,
                const Repairer& repairer, const RepairReports& reports, TimePoint now);

  /// Call it before `RepairReports` learns of `nodes`, which makes the reports about them void.
  void handle_arrivals(const HolderSet& nodes, TimePoint now);
  void handle_check(const Caller& caller, const pb::CheckRefill& request, TimePoint now);
  /// Call it after every input.
  void save_changes(TimePoint now);

  /// A site's first answer since the boot is about to arrive, and may reveal a restored backup.
  /// The site of `caller` counts as asked, because the view may not have it yet.
  [[nodiscard]] bool is_boot_check_pending(NodeId caller, TimePoint now);
  /// The stores that may have the only copies of segments from this node's former disk.
  [[nodiscard]] HolderSet list_unconfirmed_stores() const;
  /// Adds the segments of `stream` that each unconfirmed store has named as lacking a second copy.
  void add_dependent_segments(StreamId stream, pb::Response& page) const;

 private:
  /// What this node knew when it first saw a boot of another node.
  struct Arrival {
    BootId boot_id{};
    bool has_seen_earlier_boot = false;
    HolderSet reporters;
    DiskLocation earlier_end_location{};
  };

  /// The highest end of a store's log in the last boot that has announced one.
  struct Announcement {
    BootId boot_id{};
    DiskLocation end_location{};
  };

  [[nodiscard]] bool is_reachable(NodeId node) const {
    return context_.view.find_node_status(node).has_value();
  }
  /// The first reachable other node of each site.
  [[nodiscard]] std::vector<NodeId> list_witnesses() const;
  [[nodiscard]] bool needs_boot_check(NodeId witness) const {
    return !has_lost_disk_ && !answered_sites_.contains(witness.site);
  }
  [[nodiscard]] HolderSet list_other_nodes() const;
  /// This store has every segment that `store` has named as lacking its second copy.
  [[nodiscard]] bool has_dependent_segments(NodeId store) const;
  [[nodiscard]] bool has_local_copies(const SegmentsByExtent::value_type& extent) const;
  void record_disk_loss();
  void schedule_save(TimePoint now);
  /// Returns false if `announcement` is already known.
  bool try_record_announcement(NodeId store, const Announcement& announcement, TimePoint now);
  void send_checks(TimePoint now);
  /// `page` has the dependent segments of the earlier pages, and the start of the requested one.
  void send_check(NodeId node, DependencyPage page, TimePoint now);
  void handle_reply(NodeId node, DiskLocation announced_location, SegmentsByExtent segments,
                    const Reply& reply, TimePoint now);

  StorageContext& context_;
  const BootId boot_id_;
  const SegmentStore& store_;
  const Repairer& repairer_;
  const RepairReports& reports_;
  const DiskLocation boot_end_location_ = store_.get_end_location();
  /// Includes this node's own. On disk too.
  absl::btree_map<NodeId, Announcement> announcements_;
  /// What each node has received from this boot.
  absl::btree_map<NodeId, DiskLocation> announced_locations_;
  absl::btree_map<NodeId, Arrival> arrivals_;
  std::set<NodeId> unconfirmed_stores_;
  /// The checks from boots that the view does not have yet.
  absl::btree_map<NodeId, std::pair<Caller, pb::CheckRefill>> early_checks_;
  /// Named before their repair, so that no confirmation has to follow the last copy.
  absl::btree_map<NodeId, SegmentsByExtent> dependent_segments_;
  /// The nodes with a call, or its retry delay, in progress.
  std::set<NodeId> asked_nodes_;
  /// When each site was first asked in this boot.
  absl::btree_map<SiteId, TimePoint> first_check_times_;
  /// The sites that have no evidence of a loss.
  std::set<SiteId> answered_sites_;
  /// The data directory was empty, and no node is known to have seen an earlier boot.
  bool is_unchecked_ = false;
  /// Found in this boot.
  bool has_lost_disk_ = false;
  bool has_segments_ = false;
  bool is_save_scheduled_ = false;
  bool has_unsaved_changes_ = false;
};

}  // namespace zephyr::storage
