#include "relay/admin/admin_json.h"

namespace zephyr {
namespace {

using nlohmann::json;

constexpr std::array state_names{"unknown", "claimed", "live", "ended"};
constexpr std::array level_names{"node", "site", "root", "ingest", "standby"};

/// JSON numbers lose precision above 2^53.
std::string format_hex(uint64_t value) {
  return fmt::format("{:016x}", value);
}

json describe_site(const Topology& topology, SiteId id) {
  const SiteSpec* site = topology.find_site(id);
  return site != nullptr ? json(site->name) : json(nullptr);
}

json describe_sites(const Topology& topology, const auto& sites) {
  json names = json::array();
  for (const SiteId site : sites) {
    names.push_back(describe_site(topology, site));
  }
  return names;
}

json describe_record(const Topology& topology, const StreamRecord& record, bool has_location) {
  return {{"state", state_names.at(std::to_underlying(record.state))},
          {"epoch", describe_epoch(record.epoch)},
          {"ingest_node", has_location ? json(topology.format_node(record.ingest_node)) : json()}};
}

json describe_nodes(const NetworkView& view, const SiteSpec& site) {
  json nodes = json::array();
  for (const NodeId node : site.list_nodes()) {
    const auto found = view.find_node_status(node);
    const NodeStatus status = found.value_or(NodeStatus{});
    nodes.push_back({{"index", node.index},
                     {"http_url", site.nodes[node.index].http_url},
                     {"alive", found.has_value()},
                     {"registrar_recovered", status.is_registrar_recovered},
                     {"store_writable", status.is_store_writable},
                     {"accepting_clients", status.is_accepting_clients},
                     {"slow", status.is_slow},
                     {"edge_load_percent", status.edge_load_percent}});
  }
  return nodes;
}

json describe_storage(const StorageStatus& status) {
  return {{"store_writable", status.is_store_writable},
          {"unstored_segments", status.unstored_segment_count},
          {"memory_only_segments", status.memory_only_segment_count},
          {"lost_segments", status.lost_segment_count},
          {"single_region_segments", status.single_region_segment_count},
          {"unreachable_segments", status.unreachable_segment_count},
          {"is_counting_segments", status.is_counting_segments || status.is_counting_copies},
          {"unreachable_cells", status.unreachable_cell_count},
          {"missing_segments", status.missing_segment_count},
          {"unrecovered_shards", status.unrecovered_shard_count},
          {"unrepairable_segments", status.unrepairable_segment_count}};
}

json describe_link(const Topology& topology, const LinkSnapshot& link) {
  const LinkSpec* spec = topology.find_link(link.from, link.to);
  return {{"from", describe_site(topology, link.from)},
          {"to", describe_site(topology, link.to)},
          {"known", link.is_known},
          {"up", link.is_up},
          {"drained", spec != nullptr && spec->is_drained},
          {"withheld", link.is_withheld},
          {"lossy", link.is_lossy},
          {"shedding", link.is_shedding},
          {"delay_ms", to_milliseconds(link.delay)},
          {"jitter_ms", to_milliseconds(link.jitter)},
          {"cost_ms", to_milliseconds(link.cost)},
          {"loss_percent", link.loss_ratio * 100},
          {"load_mbps", link.load_bps / 1e6},
          {"capacity_mbps", link.capacity_bps / 1e6}};
}

/// The links of a tree in preorder, each with the delay and the cost of the path up to its far end,
/// and the cost of the best path there.
json describe_hops(const Topology& topology, RouteSpan tree, const RoutingSnapshot& snapshot) {
  std::map<DirectedLink, LinkSnapshot> links;
  for (const LinkSnapshot& link : snapshot.links) {
    links[{link.from, link.to}] = link;
  }
  const auto sum_path = [&](const std::vector<SiteId>& path, Duration LinkSnapshot::* field) {
    Duration sum{};
    for (size_t index = 1; index < path.size(); ++index) {
      sum += links[{path[index - 1], path[index]}].*field;
    }
    return to_milliseconds(sum);
  };
  json hops = json::array();
  std::vector<SiteId> path;
  for (const RouteEntry& entry : tree) {
    path.resize(entry.depth - tree.front().depth);
    path.push_back(entry.site);
    if (path.size() > 1) {
      json hop = describe_link(topology, links[{path[path.size() - 2], entry.site}]);
      const auto best_path = snapshot.best_paths.find(entry.site);
      hop["destination"] = entry.is_destination;
      hop["path_delay_ms"] = sum_path(path, &LinkSnapshot::delay);
      hop["path_cost_ms"] = sum_path(path, &LinkSnapshot::cost);
      hop["best_path_cost_ms"] = sum_path(
          best_path == snapshot.best_paths.end() ? path : best_path->second, &LinkSnapshot::cost);
      hops.push_back(std::move(hop));
    }
  }
  return hops;
}

}  // namespace

json describe_epoch(const Epoch& epoch) {
  return {{"generation", epoch.generation},
          {"start_nonce", format_hex(epoch.start_nonce)},
          {"attempt", epoch.attempt},
          {"connection_id", format_hex(epoch.connection_id)}};
}

json describe_network(const NodeCore& core) {
  const NetworkView& view = core.get_backbone().get_network_view();
  const Topology& topology = view.get_topology();
  RoutingSnapshot snapshot = core.get_backbone().get_router().take_snapshot();
  json sites = json::array();
  for (const SiteSpec& site : topology.sites) {
    const std::optional<Duration> delay = view.find_path_delay(site.id);
    sites.push_back({{"name", site.name},
                     {"region", site.region},
                     {"latitude", site.latitude},
                     {"longitude", site.longitude},
                     {"nodes", describe_nodes(view, site)},
                     {"path", describe_sites(topology, snapshot.best_paths[site.id])},
                     {"path_delay_ms", delay ? json(to_milliseconds(*delay)) : json()}});
  }
  json links = json::array();
  for (const LinkSnapshot& link : snapshot.links) {
    links.push_back(describe_link(topology, link));
  }
  return {{"node", topology.format_node(view.get_local_node())},
          {"healthy", core.is_healthy()},
          {"storage", describe_storage(core.get_storage().get_status())},
          {"sites", std::move(sites)},
          {"links", std::move(links)}};
}

json describe_stream_statistics(const NodeCore& core, TimePoint now) {
  json path_changes = json::object();
  for (const auto& [change_count, stream_count] :
       core.get_backbone().get_router().take_snapshot().stream_count_by_path_changes) {
    path_changes[std::to_string(change_count)] = stream_count;
  }
  json home_messages = json::object();
  json home_ages = json::object();
  const HomeLoadMeter& home_load = core.get_directory().get_home_load();
  for (const auto& [stream, peak] : home_load.get_peaks()) {
    const std::string key = format_hex(std::to_underlying(stream));
    home_messages[key] = peak;
    json& ages = home_ages[key] = json::array();
    for (const Duration age : home_load.list_entry_ages(stream, now)) {
      ages.push_back(age.count());
    }
  }
  return {{"stream_count_by_path_changes", std::move(path_changes)},
          {"home_directory_messages", std::move(home_messages)},
          {"home_directory_ages_us", std::move(home_ages)}};
}

json describe_stream(const NodeCore& core, const StreamName& name) {
  const Topology& topology = core.get_backbone().get_network_view().get_topology();
  // Only a quorum ends a session, so without one a session that was running may be dead.
  const auto describe_current_record = [&](StreamRecord record, bool has_location) {
    if (is_running(record.state) && !core.get_directory().has_home_quorum(name)) {
      record.state = StreamState::unknown;
    }
    return describe_record(topology, record, has_location);
  };
  json stream = json::object();
  if (const std::optional<StreamRecord> record = core.get_sessions().find_record(name)) {
    stream["registrar"] = describe_current_record(*record, true);
  }
  for (size_t level = 0; level < level_names.size(); ++level) {
    const WatchEntry* entry = core.get_directory().find_entry(name, static_cast<WatchLevel>(level));
    if (entry != nullptr) {
      stream["watches"][level_names.at(level)] = {
          {"record", describe_current_record(entry->record, entry->has_location)},
          {"sites", describe_sites(topology, entry->reported.sites)},
          {"receivers", entry->receivers},
          {"audience", entry->reported.audience},
          {"parent", entry->parent ? json(topology.format_node(entry->parent->node)) : json()}};
    }
  }
  if (const RouteTree tree = core.get_backbone().get_stream_tree(name.get_id()); !tree.empty()) {
    stream["hops"] =
        describe_hops(topology, tree, core.get_backbone().get_router().take_snapshot());
  }
  if (const auto delivery = core.get_fan_out().find_statistics(name)) {
    stream["delivery"] = {{"frames", delivery->frame_count},
                          {"expired_frames", delivery->expired_frame_count},
                          {"shed_frames", delivery->shed_frame_count},
                          {"frame_age_ms", to_milliseconds(delivery->frame_age)}};
  }
  return stream;
}

}  // namespace zephyr
