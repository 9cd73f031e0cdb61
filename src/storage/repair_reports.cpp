#include "storage/repair_reports.h"

#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view state_key = "storage/1/repair_reports";
/// Batches messages and disk writes. An arriving node has the reports before its calls to absent
/// stores time out.
constexpr Duration update_interval = 500ms;
/// The age of a report from the disk, so that every sighting makes it void.
constexpr Duration unknown_age = std::chrono::years(10);
/// A message has further reports only below this size.
constexpr size_t max_reports_bytes = size_t{64} << 10;

}  // namespace

HolderSet find_store_pair(const StorageContext& context, const HolderSet& stores,
                          const std::function<bool(NodeId, NodeId)>& is_match) {
  for (const NodeId first : stores) {
    for (const NodeId second : stores) {
      if (context.are_in_different_regions(first, second) && is_match(first, second)) {
        return {first, second};
      }
    }
  }
  return {};
}

HolderSet find_stores_of_unseen_regions(const StorageContext& context, const HolderSet& stores,
                                        const std::function<bool(NodeId)>& has_run) {
  HolderSet result;
  for (const NodeId store : stores) {
    const std::optional<std::string_view> region = context.find_region(store);
    if (region && std::ranges::none_of(context.view.get_topology().list_nodes(), [&](NodeId node) {
          return context.find_region(node) == region && has_run(node);
        })) {
      result.insert(store);
    }
  }
  return result;
}

RepairReports::RepairReports(StorageContext& context, const Repairer& repairer,
                             const RefillTracker& refill, TimePoint now)
    : context_(context), repairer_(repairer), refill_(refill) {
  load_state(now);
}

void RepairReports::handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now) {
  for (const NodeId node : changes.arrived_nodes) {
    has_unsaved_changes_ |= !seen_nodes_.contains(node);
    seen_nodes_.insert(node);
    has_unsaved_changes_ |= context_.has_two_regions() ? single_region_stores_.erase(node) > 0
                                                       : single_region_stores_.insert(node).second;
    uninformed_nodes_.insert(node);
    erase_void_reports(node, now);
  }
  // A region that is added later learns from `seen_nodes_` which stores have run.
  if (!context_.has_two_regions() && std::exchange(has_unsaved_changes_, false)) {
    save_state();
  }
  if (!changes.arrived_nodes.empty() || !changes.departed_nodes.empty()) {
    schedule_update(now);
  }
  if (!changes.departed_nodes.empty() && context_.has_two_regions()) {
    context_.timers.schedule_timer(now + context_.config.replacement_delay, [this](TimePoint time) {
      report_repairs(/*allows_unfinished_repair=*/true, time);
      send_reports(time);
    });
  }
}

void RepairReports::handle_reports(const Caller& caller, const pb::RepairReports& request,
                                   TimePoint now) {
  merge_reports(request, now);
  HolderSet replaced_nodes;
  for (const pb::RepairReports::Report& report : request.reports()) {
    replaced_nodes.insert(unpack_node_id(report.replaced_store()));
  }
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  for (const NodeId node : replaced_nodes) {
    add_sighting(node, *response.mutable_repair_reports(), now);
  }
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

void RepairReports::report_finished_repair(TimePoint now) {
  if (is_awaiting_repair_ && is_repaired()) {
    report_repairs(/*allows_unfinished_repair=*/false, now);
    send_reports(now);
  }
}

bool RepairReports::is_pair_repaired(NodeId first, NodeId second) const {
  return std::ranges::any_of(
      std::array<ReportKey, 2>{{{first, second}, {second, first}}}, [&](const ReportKey& key) {
        const auto report = reports_.find(key);
        return report != reports_.end() && report->second.dependent_segments.empty();
      });
}

bool RepairReports::is_pair_repaired(NodeId first, NodeId second, StreamId stream,
                                     const SegmentsByExtent& listed_segments) const {
  const auto is_ignored = [&](const auto& exception) {
    const auto listed = listed_segments.find(exception.first);
    return exception.first.first_segment.stream != stream ||
           (listed != listed_segments.end() && (exception.second & ~listed->second).none());
  };
  return std::ranges::any_of(
      std::array<ReportKey, 2>{{{first, second}, {second, first}}}, [&](const ReportKey& key) {
        const auto report = reports_.find(key);
        return report != reports_.end() &&
               std::ranges::all_of(report->second.dependent_segments, is_ignored);
      });
}

HolderSet RepairReports::list_reporters(NodeId store) const {
  HolderSet reporters;
  for (auto report = reports_.lower_bound({store, {}});
       report != reports_.end() && report->first.first == store; ++report) {
    if (report->second.dependent_segments.empty()) {
      reporters.insert(report->first.second);
    }
  }
  return reporters;
}

void RepairReports::add_absent_stores(pb::Response& response) const {
  for (const NodeId node : seen_nodes_) {
    if (!is_reachable(node) && context_.find_region(node)) {
      response.add_departed_nodes(pack_node_id(node));
    }
  }
  for (const NodeId store : single_region_stores_) {
    if (context_.has_two_regions() && context_.find_region(store)) {
      response.add_single_region_stores(pack_node_id(store));
    }
  }
  for (const NodeId store : refill_.list_unconfirmed_stores()) {
    response.add_unconfirmed_stores(pack_node_id(store));
  }
}

pb::RepairReports::Report RepairReports::encode_report(const ReportKey& key, const Report& report) {
  pb::RepairReports::Report message;
  message.set_replaced_store(pack_node_id(key.first));
  message.set_reporter(pack_node_id(key.second));
  message.set_series(report.series);
  message.set_is_final(report.is_final);
  for (const auto& [id, segments] : report.dependent_segments) {
    to_proto(id, {.durable_segments = segments}, message.add_dependent_extents());
  }
  return message;
}

RepairReports::Report RepairReports::decode_report(const pb::RepairReports::Report& report,
                                                   TimePoint time) {
  SegmentsByExtent segments;
  for (const pb::Extent& extent : report.dependent_extents()) {
    segments[get_extent_id(from_proto(extent.id()))] = from_proto(extent).get_expected_segments();
  }
  return {time, std::move(segments), report.series(), report.is_final()};
}

bool RepairReports::is_reachable(NodeId node) const {
  return node == context_.view.get_local_node() || context_.view.find_node_status(node);
}

std::optional<TimePoint> RepairReports::find_sighting(NodeId node, TimePoint now,
                                                      TimePoint Sighting::* bound) const {
  std::optional<TimePoint> time;
  if (is_reachable(node) || context_.peers.has_seen_node(node)) {
    time = now - context_.peers.find_absence(node, now).value_or(0s);
  }
  const auto sighting = sightings_.find(node);
  return sighting == sightings_.end() ? time
                                      : std::max(time, std::optional(sighting->second.*bound));
}

void RepairReports::add_sighting(NodeId node, pb::RepairReports& message, TimePoint now) const {
  if (const std::optional<TimePoint> time = find_sighting(node, now, &Sighting::earliest_time)) {
    pb::RepairReports::Sighting& sighting = *message.add_sightings();
    sighting.set_store(pack_node_id(node));
    sighting.set_age_us((now - *time).count());
  }
}

void RepairReports::merge_sightings(const pb::RepairReports& response, TimePoint call_time,
                                    TimePoint now) {
  for (const pb::RepairReports::Sighting& sighting : response.sightings()) {
    const NodeId node = unpack_node_id(sighting.store());
    Sighting& stored = sightings_[node];
    stored.earliest_time = std::max(stored.earliest_time, call_time - Duration(sighting.age_us()));
    stored.latest_time = std::max(stored.latest_time, now - Duration(sighting.age_us()));
    erase_void_reports(node, stored.latest_time);
  }
  if (has_unsaved_changes_) {
    schedule_update(now);
  }
}

void RepairReports::merge_reports(const pb::RepairReports& message, TimePoint now) {
  for (const pb::RepairReports::Report& report : message.reports()) {
    const ReportKey key{unpack_node_id(report.replaced_store()), unpack_node_id(report.reporter())};
    if (const TimePoint time = now - Duration(report.age_us());
        find_sighting(key.first, now) < time) {
      Report next = decode_report(report, time);
      const auto [entry, is_new] = reports_.try_emplace(key, next);
      Report& stored = entry->second;
      const bool is_replaced =
          stored.series == next.series ? next.is_final && !stored.is_final : stored.time < time;
      if (stored.series == next.series) {
        stored.time = next.time = std::max(stored.time, time);
      }
      if (is_replaced) {
        stored = std::move(next);
      }
      has_unsaved_changes_ |= is_new || is_replaced;
    }
  }
  if (has_unsaved_changes_) {
    schedule_update(now);
  }
}

void RepairReports::erase_void_reports(NodeId node, TimePoint sighting_time) {
  auto report = reports_.lower_bound({node, {}});
  while (report != reports_.end() && report->first.first == node) {
    const bool is_void = report->second.time <= sighting_time;
    has_unsaved_changes_ |= is_void;
    report = is_void ? reports_.erase(report) : std::next(report);
  }
}

void RepairReports::schedule_update(TimePoint now) {
  if (!context_.has_two_regions() || std::exchange(is_update_scheduled_, true)) {
    return;
  }
  context_.timers.schedule_timer(now + update_interval, [this](TimePoint time) {
    is_update_scheduled_ = false;
    if (report_repairs(/*allows_unfinished_repair=*/false, time)) {
      schedule_update(time);
    }
    send_reports(time);
    if (std::exchange(has_unsaved_changes_, false)) {
      save_state();
    }
  });
}

bool RepairReports::report_repairs(bool allows_unfinished_repair, TimePoint now) {
  const NodeId local_node = context_.view.get_local_node();
  const std::vector<NodeId> nodes = context_.view.get_topology().list_nodes();
  bool has_new_report = false;
  bool has_unreported_store = false;
  const HolderSet unconfirmed_stores = refill_.list_unconfirmed_stores();
  for (const NodeId node : nodes) {
    const auto report = reports_.find({node, local_node});
    const bool has_report = report != reports_.end();
    if (is_reachable(node) || !context_.are_in_different_regions(node, local_node) ||
        (has_report && (report->second.is_final || report->second.dependent_segments.empty()))) {
      continue;
    }
    // Until then, an ingest node with an older view may complete a segment on both stores.
    const Duration delay = context_.config.replacement_delay;
    const bool is_due = context_.peers.find_absence(node, now) >= delay &&
                        find_sighting(node, now) < now - delay / 2 &&
                        !unconfirmed_stores.contains(node) &&
                        (is_repaired() || (allows_unfinished_repair && !has_report));
    DependencyPage page = is_due ? repairer_.list_dependent_segments(node) : DependencyPage();
    const bool can_report = is_due && !page.next;
    has_unreported_store |= !can_report || !is_repaired();
    if (can_report) {
      const uint64_t series = has_report ? report->second.series : now.time_since_epoch().count();
      reports_[{node, local_node}] = {now, std::move(page.segments), series, is_repaired()};
      has_new_report = true;
    }
  }
  if (has_new_report) {
    has_unsaved_changes_ = true;
    uninformed_nodes_.insert(nodes.begin(), nodes.end());
    schedule_update(now);
  }
  is_awaiting_repair_ = has_unreported_store && !is_repaired();
  return has_unreported_store;
}

void RepairReports::send_reports(TimePoint now) {
  const NodeId local_node = context_.view.get_local_node();
  const absl::btree_set<NodeId> nodes = std::exchange(uninformed_nodes_, {});
  if (nodes.empty()) {
    return;
  }
  std::vector<pb::Request> requests;
  size_t request_bytes = max_reports_bytes;
  for (const auto& [key, stored] : reports_) {
    const NodeId reporter = key.second;
    if (reporter != local_node && is_reachable(reporter)) {
      continue;
    }
    if (request_bytes >= max_reports_bytes) {
      requests.emplace_back();
      request_bytes = 0;
    }
    pb::RepairReports::Report& report = *requests.back().mutable_repair_reports()->add_reports();
    report = encode_report(key, stored);
    report.set_age_us((now - stored.time).count());
    request_bytes += report.ByteSizeLong();
  }
  for (const NodeId node : nodes) {
    if (node != local_node && is_reachable(node)) {
      for (const pb::Request& request : requests) {
        send_message(node, request, now);
      }
    }
  }
}

void RepairReports::send_message(NodeId node, const pb::Request& request, TimePoint now) {
  const auto handle_reply = [this, node, now](const Reply& reply, TimePoint time) {
    merge_sightings(reply.response.repair_reports(), now, time);
    // A relay that does not know this request refuses it, which is final; a timeout is not.
    if (reply.boot_id == BootId{} && !reply.is_ok()) {
      uninformed_nodes_.insert(node);
      schedule_update(time);
    }
  };
  context_.rpc.start_call(node, request, {}, {}, handle_reply, now);
}

void RepairReports::load_state(TimePoint now) {
  context_.metadata.scan_prefix(state_key, [&](std::string_view, ByteSpan value) {
    const auto state = parse_message<pb::RepairReports>(value).value_or(pb::RepairReports());
    for (const pb::RepairReports::Sighting& sighting : state.sightings()) {
      seen_nodes_.insert(unpack_node_id(sighting.store()));
    }
    for (const pb::RepairReports::Report& report : state.reports()) {
      reports_[{unpack_node_id(report.replaced_store()), unpack_node_id(report.reporter())}] =
          decode_report(report, now - unknown_age);
    }
    for (const uint32_t store : state.single_region_stores()) {
      single_region_stores_.insert(unpack_node_id(store));
    }
  });
  // Releases up to 0.3.0 store neither the nodes that they have seen nor their regions.
  bool is_upgraded = false;
  context_.metadata.scan_prefix(older_release_key,
                                [&](std::string_view, ByteSpan) { is_upgraded = true; });
  if (is_upgraded) {
    for (const NodeId node : context_.view.get_topology().list_nodes()) {
      if (!context_.are_in_different_regions(node, context_.view.get_local_node())) {
        single_region_stores_.insert(node);
      }
    }
  }
}

void RepairReports::save_state() {
  pb::RepairReports state;
  for (const NodeId node : seen_nodes_) {
    state.add_sightings()->set_store(pack_node_id(node));
  }
  for (const NodeId store : single_region_stores_) {
    state.add_single_region_stores(pack_node_id(store));
  }
  for (const auto& [key, report] : reports_) {
    *state.add_reports() = encode_report(key, report);
  }
  context_.metadata.commit_writes(
      {{std::string(state_key), serialize_message(state)}},
      [this](const Result<void>& result, TimePoint /*now*/) { has_unsaved_changes_ |= !result; });
}

}  // namespace zephyr::storage
