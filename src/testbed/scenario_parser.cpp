#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/frame.h"
#include "base/stream_name.h"
#include "client/transport.h"
#include "testbed/last_mile/profile_parser.h"
#include "testbed/scenario_keys.h"
#include "topology/topology_file.h"

namespace zephyr {
namespace {

constexpr double default_duration_s = 60;
/// Each has a thread, a network namespace and two devices.
constexpr size_t max_last_mile_client_count = 2000;

void read_topology(TomlTable& root, Scenario& scenario) {
  Topology topology;
  for (TomlTable& table : root.get_tables("sites")) {
    const SiteSpec site =
        read_site_keys(table, topology, static_cast<SiteId>(topology.sites.size()));
    if (std::to_underlying(site.id) != topology.sites.size()) {
      table.throw_key_error("id", "must be the site's index in a scenario file; omit it");
    }
    const int64_t node_count = table.find_integer("nodes", 1, max_nodes_per_site).value_or(1);
    table.reject_unknown_keys();
    scenario.sites.push_back(
        {site.name, site.region, site.latitude, site.longitude, static_cast<uint32_t>(node_count)});
    topology.sites.push_back(site);
  }
  if (topology.sites.empty()) {
    root.throw_key_error("sites", "is missing; expected at least one [[sites]] table");
  }
  for (TomlTable& table : root.get_tables("links")) {
    const LinkSpec& spec = topology.links.emplace_back(read_link_keys(table, topology));
    ScenarioLink& link = scenario.links.emplace_back(spec.first, spec.second);
    for (const LinkSetting& setting : read_link_settings(table)) {
      link.conditions.*setting.field = setting.value;
    }
    table.reject_unknown_keys();
  }
}

void read_profiles(TomlTable& root, Scenario& scenario) {
  scenario.profiles = get_builtin_profiles();
  for (TomlTable& table : root.get_tables("profiles")) {
    const std::string name = table.get_string("name");
    if (std::ranges::count(scenario.profiles, name, &LastMileProfile::name) != 0) {
      table.throw_key_error("name", fmt::format(R"(repeats the built-in or earlier profile "{}")",
                                                absl::Utf8SafeCHexEscape(name)));
    }
    scenario.profiles.push_back(read_profile(table, scenario.profiles));
    scenario.profiles.back().name = name;
  }
}

/// Reads the profile of a group of `client_count` clients that is not in `scenario` yet.
std::optional<size_t> read_group_profile(TomlTable& table, size_t client_count,
                                         const Scenario& scenario) {
  const std::optional<size_t> index = find_profile_index(table, "profile", scenario.profiles);
  const size_t total_count = scenario.count_last_mile_clients() + client_count;
  if (index && total_count > max_last_mile_client_count) {
    table.throw_key_error("profile", fmt::format("gives {} clients a profile; the limit is {}",
                                                 total_count, max_last_mile_client_count));
  }
  return index;
}

ConnectionOverrides read_connection_overrides(TomlTable& table) {
  return {table.find_choice("transport", {"automatic", "tcp", "quic"}).transform([](size_t index) {
            return static_cast<TransportChoice>(index);
          }),
          table.find_bool("connection_per_client")};
}

/// More phones take over a third of a 32-core machine in the load generator alone.
bool exceeds_phone_limit(const Scenario& scenario) {
  constexpr size_t max_phone_count = 5000;
  size_t client_count = scenario.get_stream_count();
  for (const ViewerGroup& group : scenario.viewers) {
    client_count += group.count;
  }
  for (const Battle& battle : scenario.battles) {
    client_count += battle.viewer_count;
  }
  return client_count > max_phone_count;
}

/// Reads a time that lies within the run; an absent key means 0.
Duration read_run_time(TomlTable& table, std::string_view key, const Scenario& scenario) {
  const Duration time = find_duration(table, key).value_or(Duration::zero());
  if (time > scenario.duration) {
    table.throw_key_error(key, fmt::format("is {}, after the end of the run (duration_s = {})",
                                           to_seconds(time), to_seconds(scenario.duration)));
  }
  return time;
}

std::vector<double> read_rendition_ratios(TomlTable& table) {
  const toml::node* node = table.find_node("rendition_ratios");
  std::vector<double> ratios;
  bool is_valid =
      node == nullptr || (node->is_array() && node->as_array()->size() < max_rendition_count);
  for (size_t index = 0; node != nullptr && is_valid && index < node->as_array()->size(); ++index) {
    const double ratio = (*node->as_array())[index].value<double>().value_or(0);
    is_valid = ratio > 0 && ratio < (ratios.empty() ? 1 : ratios.back());
    ratios.push_back(ratio);
  }
  if (!is_valid) {
    table.throw_key_error("rendition_ratios", "must be up to two falling numbers between 0 and 1");
  }
  return ratios;
}

void read_bitrate_range(TomlTable& table, PublisherGroup& group) {
  constexpr double max_bitrate_kbps = 1e6;
  const toml::node* node = table.find_node("bitrate_kbps");
  if (node == nullptr) {
    return;
  }
  const toml::array* range = node->as_array();
  const bool is_pair = range != nullptr && range->size() == 2;
  group.min_bitrate_kbps = (is_pair ? range->front() : *node).value<double>().value_or(0);
  group.max_bitrate_kbps = (is_pair ? range->back() : *node).value<double>().value_or(0);
  const bool is_valid = 1 <= group.min_bitrate_kbps &&
                        group.min_bitrate_kbps <= group.max_bitrate_kbps &&
                        group.max_bitrate_kbps <= max_bitrate_kbps;
  if (!is_valid) {
    table.throw_key_error(
        "bitrate_kbps",
        fmt::format("must be a number or [minimum, maximum], from 1 to {}", max_bitrate_kbps));
  }
}

void validate_publisher_group(TomlTable& table, const PublisherGroup& group,
                              const Scenario& scenario) {
  if (std::ranges::count(scenario.publishers, group.name, &PublisherGroup::name) != 0) {
    table.throw_key_error("group", fmt::format(R"(repeats "{}")", group.name));
  }
  for (const SiteId site : group.sites) {
    const Result<StreamName> name = StreamName::parse(
        fmt::format("{}.{}-{}", scenario.get_site(site).region, group.name, group.count - 1));
    if (!name) {
      table.throw_key_error("group", "gives an invalid stream name: " + name.error().message);
    }
  }
  if (group.stop < group.start) {
    table.throw_key_error("stop_s", fmt::format("is {}, before start_s = {}",
                                                to_seconds(group.stop), to_seconds(group.start)));
  }
  const double frames_per_interval = std::max(1.0, group.fps * to_seconds(group.keyframe_interval));
  const double keyframe_bytes = group.max_bitrate_kbps * 125 / group.fps * frames_per_interval *
                                group.keyframe_ratio /
                                (frames_per_interval - 1 + group.keyframe_ratio);
  if (keyframe_bytes > max_frame_payload_bytes) {
    table.throw_key_error("bitrate_kbps",
                          fmt::format("gives keyframes of {:.0f} bytes; the limit is {}",
                                      keyframe_bytes, max_frame_payload_bytes));
  }
}

PublisherGroup read_publisher_group(TomlTable& table, const Scenario& scenario,
                                    const Topology& topology) {
  PublisherGroup group;
  group.name = table.get_string("group");
  group.first_stream = scenario.get_stream_count();
  group.count = table.find_integer("count", 1, max_client_count).value_or(group.count);
  group.sites = read_site_list(table, "sites", topology);
  read_bitrate_range(table, group);
  group.audio_kbps = table.find_number("audio_kbps", 0, 10'000).value_or(group.audio_kbps);
  group.follows_target_bitrate = table.find_bool("follows_target_bitrate").value_or(false);
  group.fps = table.find_number("fps", 1, 1000).value_or(group.fps);
  group.keyframe_interval = table.find_number("keyframe_interval_s", 0.001, 3600)
                                .transform(from_seconds)
                                .value_or(group.keyframe_interval);
  group.keyframe_ratio =
      table.find_number("keyframe_ratio", 1, 1000).value_or(group.keyframe_ratio);
  group.honors_keyframe_requests = table.find_bool("keyframe_requests").value_or(true);
  group.rendition_ratios = read_rendition_ratios(table);
  group.has_disposable_frames = table.find_bool("disposable_frames").value_or(false);
  group.start = read_run_time(table, "start_s", scenario);
  group.ramp = find_duration(table, "ramp_s").value_or(Duration::zero());
  group.stop =
      std::min(find_duration(table, "stop_s").value_or(Duration::max()), scenario.duration);
  group.stop_ramp = find_duration(table, "stop_ramp_s").value_or(Duration::zero());
  group.record = table.find_bool("record").value_or(true);
  group.profile_index = read_group_profile(table, group.count, scenario);
  group.connection = read_connection_overrides(table);
  table.reject_unknown_keys();
  validate_publisher_group(table, group, scenario);
  return group;
}

void read_feed_keys(TomlTable& table, const Scenario& scenario, ViewerGroup& group) {
  constexpr int64_t max_room_size = 16;
  group.has_measured_watch_time = table.find_bool("measured_watch_time").value_or(false);
  if (group.has_measured_watch_time && group.mean_watch) {
    table.throw_key_error("measured_watch_time", "excludes mean_watch_s");
  }
  if (table.find_string("first_group")) {
    group.first_group_index = read_group_index(table, scenario, "first_group");
  }
  group.room_size = table.find_integer("room_size", 1, max_room_size).value_or(group.room_size);
  if (const std::optional<std::string> mode = table.find_string("prefetch")) {
    if (mode != "edge" && mode != "frames") {
      table.throw_key_error("prefetch", R"(must be "edge" or "frames")");
    }
    group.prefetch = mode == "edge" ? PrefetchMode::edge : PrefetchMode::frames;
  }
  group.prefetch_lead = find_duration(table, "prefetch_lead_s").value_or(group.prefetch_lead);
}

ViewerGroup read_viewer_group(TomlTable& table, const Scenario& scenario,
                              const Topology& topology) {
  ViewerGroup group;
  group.group_index = read_group_index(table, scenario);
  group.count = table.find_integer("count", 0, max_client_count).value_or(group.count);
  group.sites = read_site_list(table, "sites", topology);
  group.zipf_exponent = table.find_number("zipf_exponent", 0, 10).value_or(group.zipf_exponent);
  group.start = read_run_time(table, "start_s", scenario);
  group.ramp = find_duration(table, "ramp_s").value_or(Duration::zero());
  group.mean_watch =
      table.find_number("mean_watch_s", 0.001, max_scenario_duration_s).transform(from_seconds);
  read_feed_keys(table, scenario, group);
  group.is_remote_round_robin = table.find_bool("remote_round_robin").value_or(false);
  if (group.is_remote_round_robin &&
      std::ranges::count(group.sites, group.sites.front()) == std::ssize(group.sites)) {
    table.throw_key_error("remote_round_robin", "needs at least two different sites");
  }
  group.uses_fast_start = table.find_bool("fast_start").value_or(group.uses_fast_start);
  group.profile_index = read_group_profile(table, group.count, scenario);
  group.connection = read_connection_overrides(table);
  table.reject_unknown_keys();
  return group;
}

StreamIndex resolve_stream_name(const TomlTable& table, const std::string& name,
                                const Scenario& scenario) {
  std::vector<std::string> ranges;
  for (const PublisherGroup& group : scenario.publishers) {
    uint32_t number = 0;
    if (absl::SimpleAtoi(name.substr(name.rfind('-') + 1), &number) && number < group.count &&
        name == fmt::format("{}-{}", group.name, number)) {
      return group.first_stream + number;
    }
    ranges.push_back(fmt::format("{0}-0 to {0}-{1}", group.name, group.count - 1));
  }
  table.throw_key_error("streams",
                        fmt::format(R"(names unknown stream "{}"; defined streams: {})",
                                    absl::Utf8SafeCHexEscape(name), fmt::join(ranges, ", ")));
}

Battle read_battle(TomlTable& table, const Scenario& scenario, const Topology& topology) {
  const std::vector<std::string> names = table.get_strings("streams");
  if (names.size() != 2 || names[0] == names[1]) {
    table.throw_key_error("streams", "must name two different streams");
  }
  Battle battle;
  battle.first_stream = resolve_stream_name(table, names[0], scenario);
  battle.second_stream = resolve_stream_name(table, names[1], scenario);
  battle.viewer_count = table.find_integer("viewer_count", 0, max_client_count).value_or(0);
  battle.sites = read_site_list(table, "sites", topology);
  battle.start = read_run_time(table, "start_s", scenario);
  battle.ramp = find_duration(table, "ramp_s").value_or(Duration::zero());
  table.reject_unknown_keys();
  return battle;
}

}  // namespace

Scenario parse_scenario(std::string_view text, const std::string& file_name) {
  const toml::table document = parse_toml_text(text, file_name);
  TomlTable root(document);
  Scenario scenario;
  scenario.source_text = text;
  scenario.name = root.find_string("name").value_or(std::filesystem::path(file_name).stem());
  scenario.seed = root.find_integer("seed", 0, INT64_MAX).value_or(1);
  scenario.has_stream_affinity = root.find_bool("stream_affinity").value_or(true);
  scenario.has_site_failover = root.find_bool("site_failover").value_or(true);
  scenario.duration = from_seconds(
      root.find_number("duration_s", 1, max_scenario_duration_s).value_or(default_duration_s));
  scenario.max_healthy_loss_percent =
      root.find_number("max_healthy_loss_percent", scenario.max_healthy_loss_percent, 99)
          .value_or(scenario.max_healthy_loss_percent);
  const std::optional<bool> has_shared_connections = root.find_bool("shared_connections");
  // A misspelled table name is reported before the errors that its absence causes.
  for (const char* key :
       {"sites", "links", "profiles", "publishers", "viewers", "battles", "events"}) {
    root.find_node(key);
  }
  root.reject_unknown_keys();

  read_topology(root, scenario);
  read_profiles(root, scenario);
  const Topology topology = scenario.make_topology();
  for (TomlTable& table : root.get_tables("publishers")) {
    scenario.publishers.push_back(read_publisher_group(table, scenario, topology));
  }
  for (TomlTable& table : root.get_tables("viewers")) {
    scenario.viewers.push_back(read_viewer_group(table, scenario, topology));
  }
  for (TomlTable& table : root.get_tables("battles")) {
    scenario.battles.push_back(read_battle(table, scenario, topology));
  }
  scenario.has_shared_connections = has_shared_connections.value_or(exceeds_phone_limit(scenario));
  for (TomlTable& table : root.get_tables("events")) {
    const bool has_time = table.find_node("at_s") != nullptr;
    scenario.events.push_back(read_event(table, scenario));
    if (!has_time) {
      table.throw_key_error("at_s", "is missing");
    }
    scenario.events.back().time = read_run_time(table, "at_s", scenario);
  }
  std::ranges::stable_sort(scenario.events, {}, &ScenarioEvent::time);
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path) {
  return parse_scenario(read_file(path), path.string());
}

}  // namespace zephyr
