#pragma once

#include <set>

#include "storage/repair_reports.h"
#include "storage/segment_store.h"

namespace zephyr::storage {

/// Reads from every store the extents that belong in one cell's index. A cell that restarts as a
/// whole needs them: it may own other names or have other members than before, or damaged disks.
/// Callbacks hold weak references, so the owner may drop the collector at any time.
class CatalogCollector : public std::enable_shared_from_this<CatalogCollector> {
 public:
  using PageHandler = std::function<void(const pb::Response& page, TimePoint now)>;

  CatalogCollector(StorageContext& context, const RepairReports& reports, std::string region,
                   PageHandler handle_page);

  /// Continues until every store has answered, including those that are unreachable now.
  void start_collection(TimePoint now);

  /// Every reachable store has answered, and no unread store could share a durable segment with
  /// another absent one. A store that no answering node has ever seen counts only if
  /// `includes_unseen_stores`: a deployment may run without some nodes of its topology. That flag
  /// also requires the catalog of each store that may have the only copy of a recording.
  [[nodiscard]] bool is_complete(bool includes_unseen_stores) const;

 private:
  [[nodiscard]] bool is_reachable(NodeId node) const;
  void start_scans(TimePoint now);
  void request_page(NodeId node, const pb::SegmentId& first, TimePoint now);

  StorageContext& context_;
  const RepairReports& reports_;
  std::string region_;
  PageHandler handle_page_;
  std::set<NodeId> unread_nodes_;
  /// A subset of `unread_nodes_`.
  std::set<NodeId> active_nodes_;
  /// The absent nodes that an answering store has seen.
  HolderSet departed_nodes_;
  /// The absent stores that may have recorded before a second region was added.
  HolderSet single_region_stores_;
  /// The stores that may have the only copies of what an answering store has lost with its disk.
  HolderSet unconfirmed_stores_;
};

/// The store's answer to a collector.
pb::Response read_catalog_page(const StorageContext& context, const SegmentStore& store,
                               const RepairReports& reports, const pb::ScanCatalog& request);

}  // namespace zephyr::storage
