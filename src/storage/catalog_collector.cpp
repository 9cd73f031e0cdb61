#include "storage/catalog_collector.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_active_scans = 16;
/// The extents that a store examines for one page.
constexpr size_t page_extent_count = 2048;
constexpr Duration retry_interval = 1s;

}  // namespace

CatalogCollector::CatalogCollector(StorageContext& context, const RepairReports& reports,
                                   std::string region, PageHandler handle_page)
    : context_(context),
      reports_(reports),
      region_(std::move(region)),
      handle_page_(std::move(handle_page)) {
  const std::vector<NodeId> nodes = context.view.get_topology().list_nodes();
  unread_nodes_.insert(nodes.begin(), nodes.end());
}

void CatalogCollector::start_collection(TimePoint now) {
  if (unread_nodes_.empty()) {
    return;
  }
  start_scans(now);
  context_.timers.schedule_timer(now + retry_interval, [weak = weak_from_this()](TimePoint time) {
    if (const auto self = weak.lock()) {
      self->start_collection(time);
    }
  });
}

bool CatalogCollector::is_complete(bool includes_unseen_stores) const {
  const auto has_run = [this](NodeId node) {
    return departed_nodes_.contains(node) || context_.peers.has_seen_node(node);
  };
  HolderSet unread_stores;
  for (const NodeId node : unread_nodes_) {
    if (is_reachable(node) ||
        (has_run(node) && unconfirmed_stores_.contains(node) && context_.find_region(node))) {
      return false;
    }
    if (includes_unseen_stores || has_run(node)) {
      unread_stores.insert(node);
    }
  }
  if (unread_stores.empty()) {
    return true;
  }
  // A single store has all of a recording from before the second region was added.
  if (includes_unseen_stores &&
      (std::ranges::any_of(
           unread_stores,
           [&](NodeId store) { return has_run(store) || single_region_stores_.contains(store); }) ||
       !find_stores_of_unseen_regions(context_, unread_stores, has_run).empty())) {
    return false;
  }
  // A catalog names neither the other holders nor the marks, so a store that has departed since its
  // answer may share an extent with an unread one.
  HolderSet absent_stores = unread_stores;
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    if (!unread_nodes_.contains(node) && !is_reachable(node)) {
      absent_stores.insert(node);
    }
  }
  return find_store_pair(context_, absent_stores,
                         [&](NodeId first, NodeId second) {
                           return unread_stores.contains(first) &&
                                  (unread_stores.contains(second) || has_run(first)) &&
                                  !reports_.is_pair_repaired(first, second);
                         })
      .empty();
}

bool CatalogCollector::is_reachable(NodeId node) const {
  return context_.view.find_node_status(node).has_value();
}

void CatalogCollector::start_scans(TimePoint now) {
  for (const NodeId node : unread_nodes_) {
    if (active_nodes_.size() == max_active_scans) {
      return;
    }
    if (is_reachable(node) && active_nodes_.insert(node).second) {
      request_page(node, {}, now);
    }
  }
}

void CatalogCollector::request_page(NodeId node, const pb::SegmentId& first, TimePoint now) {
  const auto handle_reply = [this, weak = weak_from_this(), node](const Reply& reply,
                                                                  TimePoint time) {
    if (weak.expired()) {
      return;
    }
    handle_page_(reply.response, time);
    for (const uint32_t departed_node : reply.response.departed_nodes()) {
      departed_nodes_.insert(unpack_node_id(departed_node));
    }
    for (const uint32_t store : reply.response.single_region_stores()) {
      single_region_stores_.insert(unpack_node_id(store));
    }
    for (const uint32_t packed : reply.response.unconfirmed_stores()) {
      if (const NodeId store = unpack_node_id(packed);
          context_.are_in_different_regions(node, store) &&
          !reports_.is_pair_repaired(node, store)) {
        unconfirmed_stores_.insert(store);
      }
    }
    if (reply.response.has_next()) {
      request_page(node, reply.response.next(), time);
      return;
    }
    active_nodes_.erase(node);
    // A relay that does not know this request refuses it, which is final; a timeout is not.
    if (reply.boot_id != BootId{} || reply.is_ok()) {
      unread_nodes_.erase(node);
      start_scans(time);
    }
  };
  pb::Request request;
  request.mutable_scan_catalog()->set_region(region_);
  request.mutable_scan_catalog()->set_region_digest(context_.cells.get_region_digest());
  *request.mutable_scan_catalog()->mutable_first() = first;
  context_.rpc.start_call(node, std::move(request), {}, {}, handle_reply, now);
}

pb::Response read_catalog_page(const StorageContext& context, const SegmentStore& store,
                               const RepairReports& reports, const pb::ScanCatalog& request) {
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  const auto& extents = store.get_extents();
  const auto& deletions = store.get_tombstones().get_released_ids();
  auto extent = extents.lower_bound({from_proto(request.first())});
  auto deletion = deletions.lower_bound({from_proto(request.first())});
  const auto& tombstones = store.get_tombstones().get_entries();
  auto tombstone = tombstones.lower_bound({from_proto(request.first())});
  const ExtentRecord record{.holders = {context.view.get_local_node()}};
  const auto is_foreign = [&](const StreamName& name) {
    return !context.cells.has_other_regions(request.region_digest()) &&
           context.cells.get_home_cell(name).region != request.region();
  };
  for (size_t count = 0;; ++count) {
    std::optional<ExtentId> id;
    const auto update_lowest_id = [&](auto entry, auto end) {
      if (entry != end && (!id || entry->first < *id)) {
        id = entry->first;
      }
    };
    update_lowest_id(extent, extents.end());
    update_lowest_id(deletion, deletions.end());
    update_lowest_id(tombstone, tombstones.end());
    if (!id) {
      break;
    }
    if (count == page_extent_count) {
      to_proto(id->first_segment, response.mutable_next());
      return response;
    }
    const bool is_stored = extent != extents.end() && extent->first == *id;
    const bool is_released = deletion != deletions.end() && deletion->first == *id;
    const bool has_tombstone = tombstone != tombstones.end() && tombstone->first == *id;
    if (is_stored ? is_foreign(extent->second.name)
                  : has_tombstone && is_foreign(tombstone->second.name)) {
      to_proto(id->first_segment, response.add_foreign_extents());
    } else if (is_stored) {
      to_proto(*id, record, response.add_extents());
    } else if (is_released) {
      to_proto(*id, record, response.add_deleted_extents());
    }
    std::advance(extent, is_stored ? 1 : 0);
    std::advance(deletion, is_released ? 1 : 0);
    std::advance(tombstone, has_tombstone ? 1 : 0);
  }
  reports.add_absent_stores(response);
  return response;
}

}  // namespace zephyr::storage
