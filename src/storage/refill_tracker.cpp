#include "storage/refill_tracker.h"

#include "storage/repair_reports.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view state_key = "storage/1/refill";
constexpr Duration retry_delay = 500ms;
/// Calls within one `retry_delay`, beyond which no announcement starts.
constexpr size_t max_announcement_count = 4;
/// Less than the timeout of the requests that wait for the check.
constexpr Duration max_boot_check_wait = 1s;
/// Beyond this many dependent extents in a page, further stores are only reported as unconfirmed.
constexpr size_t max_page_extent_count = 256;

}  // namespace

RefillTracker::RefillTracker(StorageContext& context, BootId boot_id, const SegmentStore& store,
                             const Repairer& repairer, const RepairReports& reports, TimePoint now)
    : context_(context), boot_id_(boot_id), store_(store), repairer_(repairer), reports_(reports) {
  std::optional<pb::RefillState> state;
  context.metadata.scan_prefix(state_key, [&](std::string_view, ByteSpan value) {
    state = parse_message<pb::RefillState>(value).value_or(pb::RefillState());
  });
  const bool is_empty = store.get_extents().empty() && store.get_tombstones().get_entries().empty();
  // One region runs no check, and a later check would take this boot for one with another disk.
  is_unchecked_ = state ? state->is_unchecked() : store.is_disk_new() && context.has_two_regions();
  has_unsaved_changes_ = !state;
  if (state) {
    has_segments_ = state->has_segments();
    for (const uint32_t node : state->unconfirmed_stores()) {
      unconfirmed_stores_.insert(unpack_node_id(node));
    }
    for (const pb::RefillState::Announcement& entry : state->announcements()) {
      announcements_[unpack_node_id(entry.store())] = {BootId{entry.boot_id()},
                                                       DiskLocation{entry.end_location()}};
    }
  }
  if ((has_segments_ && is_empty) ||
      announcements_[context.view.get_local_node()].end_location > boot_end_location_) {
    record_disk_loss();
  }
  send_checks(now);
}

void RefillTracker::handle_arrivals(const HolderSet& nodes, TimePoint now) {
  for (const NodeId node : nodes) {
    const BootId boot_id = context_.view.find_node_status(node).value_or(NodeStatus{}).boot_id;
    if (const auto [arrival, is_new] = arrivals_.try_emplace(node);
        is_new || arrival->second.boot_id != boot_id) {
      arrival->second = {boot_id, reports_.has_seen_node(node), reports_.list_reporters(node)};
      if (const auto known = announcements_.find(node);
          known != announcements_.end() && known->second.boot_id != boot_id) {
        arrival->second.earlier_end_location = known->second.end_location;
      }
      announced_locations_.erase(node);
    }
    if (const auto check = early_checks_.extract(node)) {
      handle_check(check.mapped().first, check.mapped().second, now);
    }
  }
  if (!nodes.empty()) {
    send_checks(now);
  }
}

void RefillTracker::handle_check(const Caller& caller, const pb::CheckRefill& request,
                                 TimePoint now) {
  // The repairer, too, learns of the restart only from the view.
  const auto arrival = arrivals_.find(caller.node);
  if (arrival == arrivals_.end() ||
      std::to_underlying(arrival->second.boot_id) != request.boot_id()) {
    early_checks_.insert_or_assign(caller.node, std::pair(caller, request));
    return;
  }
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  pb::RefillStatus& status = *response.mutable_refill_status();
  status.set_has_seen_earlier_boot(arrival->second.has_seen_earlier_boot);
  status.set_earlier_end_location(std::to_underlying(arrival->second.earlier_end_location));
  try_record_announcement(caller.node,
                          {arrival->second.boot_id, DiskLocation{request.end_location()}}, now);
  if (request.is_announcement()) {
    context_.rpc.send_response(caller, std::move(response), {}, now);
    return;
  }
  if (repairer_.get_single_region_count() == 0) {
    status.add_confirmed_stores(pack_node_id(context_.view.get_local_node()));
  } else {
    const DependencyPage page =
        repairer_.list_dependent_segments(caller.node, {from_proto(request.first())});
    for (const auto& [id, segments] : page.segments) {
      to_proto(id, {.durable_segments = segments}, status.add_dependent_extents());
    }
    if (page.next) {
      to_proto(page.next->first_segment, response.mutable_next());
    }
  }
  for (const NodeId node : list_other_nodes()) {
    if (!is_reachable(node) && (arrival->second.reporters.contains(node) ||
                                reports_.is_pair_repaired(node, caller.node))) {
      status.add_confirmed_stores(pack_node_id(node));
    }
  }
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

bool RefillTracker::has_dependent_segments(NodeId store) const {
  const auto entry = dependent_segments_.find(store);
  return entry != dependent_segments_.end() &&
         std::ranges::all_of(entry->second,
                             std::bind_front(&RefillTracker::has_local_copies, this));
}

bool RefillTracker::has_local_copies(const SegmentsByExtent::value_type& extent) const {
  return (extent.second & ~repairer_.get_local_segments(extent.first)).none();
}

void RefillTracker::save_changes(TimePoint now) {
  if (context_.has_two_regions() &&
      try_record_announcement(context_.view.get_local_node(), {boot_id_, store_.get_end_location()},
                              now) &&
      asked_nodes_.size() < max_announcement_count) {
    send_checks(now);
  }
  // Keeps `has_dependent_segments` from reading the refilled extents after every input.
  for (auto& [store, segments] : dependent_segments_) {
    while (!segments.empty() && has_local_copies(*segments.begin())) {
      segments.erase(segments.begin());
    }
    if (segments.empty()) {
      has_unsaved_changes_ |= unconfirmed_stores_.erase(store) != 0;
    }
  }
  absl::erase_if(dependent_segments_,
                 [this](const auto& entry) { return !unconfirmed_stores_.contains(entry.first); });
  const bool has_segments = !store_.get_extents().empty();
  has_unsaved_changes_ |= std::exchange(has_segments_, has_segments) != has_segments;
  if (!std::exchange(has_unsaved_changes_, false)) {
    return;
  }
  pb::RefillState state;
  state.set_has_segments(has_segments);
  state.set_is_unchecked(is_unchecked_ && answered_sites_.empty());
  for (const NodeId store : unconfirmed_stores_) {
    state.add_unconfirmed_stores(pack_node_id(store));
  }
  for (const auto& [store, announcement] : announcements_) {
    pb::RefillState::Announcement& entry = *state.add_announcements();
    entry.set_store(pack_node_id(store));
    entry.set_boot_id(std::to_underlying(announcement.boot_id));
    entry.set_end_location(std::to_underlying(announcement.end_location));
  }
  context_.metadata.commit_writes({{std::string(state_key), serialize_message(state)}},
                                  [this](const Result<void>& result, TimePoint time) {
                                    if (!result) {
                                      schedule_save(time);
                                    }
                                  });
}

void RefillTracker::schedule_save(TimePoint now) {
  if (!std::exchange(is_save_scheduled_, true)) {
    context_.timers.schedule_timer(now + retry_delay, [this](TimePoint) {
      is_save_scheduled_ = false;
      has_unsaved_changes_ = true;
    });
  }
}

bool RefillTracker::try_record_announcement(NodeId store, const Announcement& announcement,
                                            TimePoint now) {
  Announcement& known = announcements_[store];
  if (known.boot_id == announcement.boot_id && known.end_location >= announcement.end_location) {
    return false;
  }
  known = announcement;
  schedule_save(now);
  return true;
}

bool RefillTracker::is_boot_check_pending(NodeId caller, TimePoint now) {
  if (caller != context_.view.get_local_node() && context_.has_two_regions()) {
    first_check_times_.try_emplace(caller.site, now);
  }
  return !has_lost_disk_ && std::ranges::any_of(first_check_times_, [&](const auto& entry) {
    return now < entry.second + max_boot_check_wait && !answered_sites_.contains(entry.first);
  });
}

HolderSet RefillTracker::list_unconfirmed_stores() const {
  if (is_unchecked_ &&
      std::ranges::any_of(list_witnesses(),
                          std::bind_front(&RefillTracker::needs_boot_check, this))) {
    return list_other_nodes();
  }
  HolderSet stores;
  for (const NodeId store : unconfirmed_stores_) {
    if (!has_dependent_segments(store)) {
      stores.insert(store);
    }
  }
  return stores;
}

void RefillTracker::add_dependent_segments(StreamId stream, pb::Response& page) const {
  size_t extent_count = 0;
  for (const auto& [store, segments] : dependent_segments_) {
    pb::RepairReports::Report report;
    report.set_reporter(pack_node_id(store));
    for (auto extent = segments.lower_bound({{.stream = stream}});
         extent != segments.end() && extent->first.first_segment.stream == stream; ++extent) {
      if (++extent_count > max_page_extent_count) {
        return;
      }
      to_proto(extent->first, {.durable_segments = extent->second}, report.add_dependent_extents());
    }
    *page.add_refill_dependencies() = std::move(report);
  }
}

std::vector<NodeId> RefillTracker::list_witnesses() const {
  std::vector<NodeId> nodes;
  for (const SiteSpec& site : context_.view.get_topology().sites) {
    for (const NodeIndex index : context_.view.get_live_nodes(site.id)) {
      if (const NodeId node{site.id, index};
          node != context_.view.get_local_node() && is_reachable(node)) {
        nodes.push_back(node);
        break;
      }
    }
  }
  return nodes;
}

HolderSet RefillTracker::list_other_nodes() const {
  HolderSet nodes;
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    if (node != context_.view.get_local_node()) {
      nodes.insert(node);
    }
  }
  return nodes;
}

void RefillTracker::record_disk_loss() {
  const HolderSet nodes = list_other_nodes();
  unconfirmed_stores_.insert(nodes.begin(), nodes.end());
  is_unchecked_ = false;
  has_lost_disk_ = true;
  has_unsaved_changes_ = true;
}

void RefillTracker::send_checks(TimePoint now) {
  if (!context_.has_two_regions()) {
    return;
  }
  for (const NodeId node : unconfirmed_stores_) {
    if (is_reachable(node) && asked_nodes_.insert(node).second) {
      send_check(node, {}, now);
    }
  }
  // The witnesses with the oldest announcements go first.
  absl::btree_set<std::pair<std::optional<DiskLocation>, NodeId>> witnesses;
  for (const NodeId node : list_witnesses()) {
    const auto known = announced_locations_.find(node);
    witnesses.emplace(
        known == announced_locations_.end() ? std::nullopt : std::optional(known->second), node);
  }
  for (const auto& [location, node] : witnesses) {
    const bool is_due = needs_boot_check(node) || (location != store_.get_end_location() &&
                                                   asked_nodes_.size() < max_announcement_count);
    if (is_due && asked_nodes_.insert(node).second) {
      send_check(node, {}, now);
    }
  }
}

void RefillTracker::send_check(NodeId node, DependencyPage page, TimePoint now) {
  const DiskLocation location = store_.get_end_location();
  pb::Request request;
  pb::CheckRefill& check = *request.mutable_check_refill();
  check.set_boot_id(std::to_underlying(boot_id_));
  check.set_end_location(std::to_underlying(location));
  check.set_is_announcement(!needs_boot_check(node) && !unconfirmed_stores_.contains(node));
  if (page.next) {
    to_proto(page.next->first_segment, check.mutable_first());
  }
  first_check_times_.try_emplace(node.site, now);
  context_.rpc.start_call(
      node, std::move(request), {}, {},
      [this, node, location, segments = std::move(page.segments)](const Reply& reply,
                                                                  TimePoint time) mutable {
        handle_reply(node, location, std::move(segments), reply, time);
      },
      now);
}

void RefillTracker::handle_reply(NodeId node, DiskLocation announced_location,
                                 SegmentsByExtent segments, const Reply& reply, TimePoint now) {
  const pb::RefillStatus& status = reply.response.refill_status();
  // A relay that does not know this request refuses it, which is final; a timeout is not.
  const bool is_refused =
      reply.boot_id != BootId{} && reply.response.status() == pb::STATUS_UNAVAILABLE;
  if (needs_boot_check(node) &&
      ((is_unchecked_ && status.has_seen_earlier_boot()) ||
       DiskLocation{status.earlier_end_location()} > boot_end_location_)) {
    record_disk_loss();
  }
  if (reply.is_ok() || is_refused) {
    has_unsaved_changes_ |= is_unchecked_ && answered_sites_.empty();
    answered_sites_.insert(node.site);
    announced_locations_[node] = announced_location;
  }
  for (const uint32_t store : status.confirmed_stores()) {
    has_unsaved_changes_ |= unconfirmed_stores_.erase(unpack_node_id(store)) != 0;
  }
  for (const pb::Extent& extent : status.dependent_extents()) {
    segments[get_extent_id(from_proto(extent.id()))] = from_proto(extent).get_expected_segments();
  }
  if (!reply.response.has_next() && !segments.empty()) {
    dependent_segments_[node] = std::move(segments);
  } else if (reply.response.has_next() && unconfirmed_stores_.contains(node) &&
             !dependent_segments_.contains(node)) {
    // No segment starts to depend on the former disk, so the further pages are read only once.
    send_check(node, {std::move(segments), ExtentId{from_proto(reply.response.next())}}, now);
    return;
  }
  if (is_refused) {
    has_unsaved_changes_ |= unconfirmed_stores_.erase(node) != 0;
  }
  context_.timers.schedule_timer(now + retry_delay, [this, node](TimePoint time) {
    asked_nodes_.erase(node);
    send_checks(time);
  });
}

}  // namespace zephyr::storage
