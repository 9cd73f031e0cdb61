#include "storage/refill_tracker.h"

#include "storage/repair_reports.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view state_key = "storage/1/refill";
constexpr Duration retry_delay = 500ms;

}  // namespace

RefillTracker::RefillTracker(StorageContext& context, BootId boot_id, const SegmentStore& store,
                             const Repairer& repairer, const RepairReports& reports, TimePoint now)
    : context_(context), boot_id_(boot_id), store_(store), repairer_(repairer), reports_(reports) {
  std::optional<pb::RefillState> state;
  context.metadata.scan_prefix(state_key, [&](std::string_view, ByteSpan value) {
    state = parse_message<pb::RefillState>(value).value_or(pb::RefillState());
  });
  const bool is_empty = store.get_extents().empty() && store.get_tombstones().get_entries().empty();
  is_unchecked_ = state ? state->is_unchecked() : store.is_disk_new();
  has_unsaved_changes_ = !state;
  if (state) {
    has_segments_ = state->has_segments();
    for (const uint32_t node : state->unconfirmed_stores()) {
      unconfirmed_stores_.insert(unpack_node_id(node));
    }
  }
  if (has_segments_ && is_empty) {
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
  if (repairer_.get_single_region_count() == 0) {
    status.add_confirmed_stores(pack_node_id(context_.view.get_local_node()));
  } else if (const auto dependent_segments =
                 repairer_.list_dependent_segments(caller.node, max_dependent_extent_count)) {
    for (const auto& [id, segments] : *dependent_segments) {
      to_proto(id, {.durable_segments = segments}, status.add_dependent_extents());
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
         std::ranges::all_of(entry->second, [this](const auto& extent) {
           return (extent.second & ~repairer_.get_local_segments(extent.first)).none();
         });
}

void RefillTracker::save_changes() {
  absl::erase_if(dependent_segments_, [this](const auto& entry) {
    if (has_dependent_segments(entry.first)) {
      has_unsaved_changes_ |= unconfirmed_stores_.erase(entry.first) != 0;
    }
    return !unconfirmed_stores_.contains(entry.first);
  });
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
  context_.metadata.commit_writes({{std::string(state_key), serialize_message(state)}},
                                  [this](const Result<void>& result, TimePoint now) {
                                    if (!result) {
                                      context_.timers.schedule_timer(
                                          now + retry_delay,
                                          [this](TimePoint) { has_unsaved_changes_ = true; });
                                    }
                                  });
}

HolderSet RefillTracker::list_unconfirmed_stores() const {
  if (is_unchecked_ && !list_nodes_to_ask().empty()) {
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

HolderSet RefillTracker::list_nodes_to_ask() const {
  HolderSet nodes;
  if (!context_.has_two_regions() || (!is_unchecked_ && unconfirmed_stores_.empty())) {
    return nodes;
  }
  std::set<SiteId> covered_sites = answered_sites_;
  for (const NodeId node : list_other_nodes()) {
    if (is_reachable(node) && (is_unchecked_ ? covered_sites.insert(node.site).second
                                             : unconfirmed_stores_.contains(node))) {
      nodes.insert(node);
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
  has_unsaved_changes_ = true;
}

void RefillTracker::send_checks(TimePoint now) {
  pb::Request request;
  request.mutable_check_refill()->set_boot_id(std::to_underlying(boot_id_));
  for (const NodeId node : list_nodes_to_ask()) {
    if (asked_nodes_.insert(node).second) {
      context_.rpc.start_call(node, request, {}, {},
                              std::bind_front(&RefillTracker::handle_reply, this, node), now);
    }
  }
}

void RefillTracker::handle_reply(NodeId node, const Reply& reply, TimePoint now) {
  const pb::RefillStatus& status = reply.response.refill_status();
  // A relay that does not know this request refuses it, which is final; a timeout is not.
  const bool is_refused =
      reply.boot_id != BootId{} && reply.response.status() == pb::STATUS_UNAVAILABLE;
  if (is_unchecked_ && status.has_seen_earlier_boot()) {
    record_disk_loss();
  } else if (is_unchecked_ && (reply.is_ok() || is_refused)) {
    has_unsaved_changes_ |= answered_sites_.empty();
    answered_sites_.insert(node.site);
  }
  for (const uint32_t store : status.confirmed_stores()) {
    has_unsaved_changes_ |= unconfirmed_stores_.erase(unpack_node_id(store)) != 0;
  }
  if (reply.is_ok()) {
    dependent_segments_.erase(node);
  }
  for (const pb::Extent& extent : status.dependent_extents()) {
    dependent_segments_[node][get_extent_id(from_proto(extent.id()))] =
        from_proto(extent).get_expected_segments();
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
