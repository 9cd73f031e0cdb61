#include "testbed/cluster.h"

#include <csignal>
#include <sstream>

#include "auth/secret_file.h"
#include "base/core_count.h"
#include "base/executable_paths.h"
#include "base/file_io.h"
#include "net/http_request.h"
#include "testbed/shutdown_signal.h"
#include "topology/topology_file.h"

namespace zephyr {
namespace {

constexpr std::string_view description_file_name = "cluster.json";
constexpr std::string_view config_file_name = "relay.toml";
constexpr int64_t max_clock_offset_ms = 10'000'000;
constexpr size_t max_default_edge_workers = 4;

/// The machine of a site's last node sums the rates of the links that leave the site.
LinkSharing plan_link_sharing(const Scenario& scenario, const ClusterLayout& layout,
                              const HostOptions& hosts) {
  const std::string& local_host = layout.nodes.at(*layout.local_nodes.begin()).host;
  LinkSharing sharing{hosts.format_address(get_listen_host(local_host), RunnerPort::link_rates)};
  SiteSet shared_sites;
  std::map<SiteId, std::string> aggregators;
  for (const auto& [node, address] : layout.nodes) {
    aggregators[node.site] = hosts.format_address(address.host, RunnerPort::link_rates);
    if (!layout.local_nodes.contains(node)) {
      shared_sites.insert(node.site);
    }
  }
  const SiteSet local_sites = layout.get_local_sites();
  for (DirectionIndex direction = 0; direction < scenario.get_direction_count(); ++direction) {
    const SiteId site = scenario.get_source_site(direction);
    if (local_sites.contains(site) && shared_sites.contains(site)) {
      sharing.directions.push_back({direction, aggregators[site]});
    }
  }
  return sharing;
}

std::string get_topology_file_name(const ScenarioSite& site) {
  return fmt::format("topology-{}.toml", site.name);
}

/// Status 200 needs a quorum in only one cell. Release 0.4.0 reports no more than that.
Result<void> check_relay_readiness(const std::string& health_url) {
  const Result<std::string> reply = send_http_request(health_url, {.timeout = 1s});
  if (!reply) {
    return std::unexpected(reply.error());
  }
  if (!nlohmann::json::parse(*reply).value("has_every_quorum", true)) {
    return make_error("it reaches no quorum of some cell or catalog shard");
  }
  return {};
}

}  // namespace

Cluster::Cluster(const Scenario& scenario, ClusterOptions options)
    : scenario_(scenario),
      layout_(options.hosts.entries.empty() ? ports_.reserve_layout(scenario)
                                            : make_multi_host_layout(scenario, options.hosts)),
      options_(std::move(options)) {
  layout_.uses_tls = !options_.certificate_file.empty();
  topology_ = layout_.make_topology(scenario);
  std::filesystem::create_directories(options_.state_directory);
  std::filesystem::remove(options_.state_directory / description_file_name);
  const std::filesystem::path secret_path = options_.state_directory / cluster_secret_file_name;
  if (!options_.secret_file.empty()) {
    write_file_atomically(secret_path, to_string_view(read_secret_file(options_.secret_file)),
                          std::filesystem::perms{0600});
  }
  ensure_secret_file(secret_path);
  start_emulator_and_write_topologies();
  for (const NodeId id : layout_.local_nodes) {
    nodes_.try_emplace(id, options_.state_directory /
                               fmt::format("{}-{}", scenario.get_site(id.site).name, id.index));
  }
  for (auto& [id, node] : nodes_) {
    write_node_config(id, node);
    start_node(node, options_.initial_executable.empty() ? get_relay_executable()
                                                         : options_.initial_executable.string());
  }
}

Cluster::~Cluster() {
  std::error_code ignored_error;
  std::filesystem::remove(options_.state_directory / description_file_name, ignored_error);
  // The relays end in parallel, before each destructor waits for its own.
  for (auto& [id, node] : nodes_) {
    if (node.process) {
      node.process->send_signal(SIGKILL);
    }
  }
}

void Cluster::start_emulator_and_write_topologies() {
  std::map<SiteId, Topology> topologies;
  for (const SiteId site : layout_.get_local_sites()) {
    topologies[site] = topology_;
  }
  // Each site addresses the nodes of a linked site through emulator ports of its own.
  std::vector<EmulatorRoute> routes;
  std::vector<std::string*> replaced_addresses;
  for (DirectionIndex direction = 0; direction < scenario_.get_direction_count(); ++direction) {
    const auto entry = topologies.find(scenario_.get_source_site(direction));
    if (entry == topologies.end()) {
      continue;
    }
    const SiteId destination = scenario_.get_destination_site(direction);
    for (NodeSpec& node : entry->second.sites[std::to_underlying(destination)].nodes) {
      routes.push_back({direction, node.backbone_address});
      replaced_addresses.push_back(&node.backbone_address);
    }
  }
  if (options_.uses_emulator && !layout_.local_nodes.empty()) {
    emulator_ = std::make_unique<EmulatorProcess>(
        scenario_, routes, plan_link_sharing(scenario_, layout_, options_.hosts),
        options_.emulator_tick_interval, options_.state_directory / "emulator.log");
    for (size_t index = 0; index < routes.size(); ++index) {
      *replaced_addresses[index] = emulator_->get_route_addresses()[index];
    }
  }
  for (const auto& [site, topology] : topologies) {
    write_file_atomically(
        options_.state_directory / get_topology_file_name(scenario_.get_site(site)),
        format_topology(topology));
  }
}

void Cluster::write_node_config(NodeId id, const Node& node) const {
  const NodeAddress& address = layout_.nodes.at(id);
  const auto make_listener = [&](PortRole role) {
    return toml::table{{"listen", address.get_listen_address(role)}};
  };
  const uint64_t random = mix_bits(mix_bits(scenario_.seed) + pack_node_id(id));
  const auto offset_ms = static_cast<int64_t>(random % max_clock_offset_ms);
  const auto drift_ppm =
      static_cast<int64_t>(mix_bits(random) % (2 * max_clock_drift_ppm + 1)) - max_clock_drift_ppm;
  const auto worker_count = static_cast<int64_t>(std::clamp<size_t>(
      (count_usable_cores() + nodes_.size() / 2) / nodes_.size(), 1, max_default_edge_workers));
  toml::table config{
      {"node",
       toml::table{{"name", topology_.format_node(id)},
                   {"topology_file", "../" + get_topology_file_name(scenario_.get_site(id.site))},
                   {"secret_file", fmt::format("../{}", cluster_secret_file_name)}}},
      {"backbone", make_listener(PortRole::backbone)},
      {"native", make_listener(PortRole::native)},
      {"rtmp", make_listener(PortRole::rtmp)},
      {"http", make_listener(PortRole::http)},
      {"srt", make_listener(PortRole::srt)},
      {"admin", toml::table{{"listen", address.get_listen_address(PortRole::admin)},
                            {"home_directory_ages", true}}},
      {"edge", toml::table{{"workers", worker_count}}},
      {"clock", toml::table{{"offset_ms", offset_ms},
                            {"drift_ppm", drift_ppm},
                            {"wall_offset_file", wall_offset_file_name}}}};
  if (layout_.uses_tls) {
    config.insert_or_assign(
        "native",
        toml::table{{"listen", ""}, {"tls_listen", address.get_listen_address(PortRole::native)}});
    config.insert("tls",
                  toml::table{{"certificate_file", absolute(options_.certificate_file).string()}});
  }
  std::ostringstream text;
  text << config;
  write_file_atomically(node.directory / config_file_name, text.str() + "\n");
  write_file_atomically(node.directory / wall_offset_file_name, "0\n");
}

void Cluster::start_node(Node& node, const std::string& executable) {
  std::vector<std::string> arguments{executable,   "relay",
                                     "--config",   node.directory / config_file_name,
                                     "--data-dir", node.disk.get_data_directory()};
  // Not in the configuration file, which an earlier version must be able to read.
  if (executable == get_relay_executable()) {
    arguments.insert(arguments.end(), {"--set", "auth.anonymous_replay=true", "--set",
                                       "node.local_backbone_addresses=true"});
  }
  for (const std::string& setting : options_.relay_settings) {
    arguments.insert(arguments.end(), {"--set", setting});
  }
  node.process = std::make_unique<ChildProcess>(arguments, node.directory / "relay.log");
  node.last_pid = node.process->get_pid();
}

void Cluster::wait_until_ready(TimePoint deadline, bool accepts_unhealthy) {
  for (const auto& [id, node] : nodes_) {
    const std::string url = layout_.nodes.at(id).get_admin_url() + "/healthz";
    while (true) {
      for (const auto& [other_id, other] : nodes_) {
        if (other.process->has_exited()) {
          throw_error("relay {} {}", topology_.format_node(other_id),
                      other.process->describe_exit());
        }
      }
      const Result<void> reply = check_relay_readiness(url);
      if (reply) {
        break;
      }
      if (is_shutdown_requested()) {
        throw_error("interrupted while the relays were starting");
      }
      if (clock_.get_time() >= deadline) {
        if (accepts_unhealthy &&
            send_http_request(url, {.timeout = 1s, .accepts_any_status = true})) {
          fmt::print(stderr, "relay {} is unhealthy at the start time\n",
                     topology_.format_node(id));
          break;
        }
        throw_error("relay {} did not become healthy in time; see {}: {}",
                    topology_.format_node(id), (node.directory / "relay.log").string(),
                    reply.error().message);
      }
      std::this_thread::sleep_for(20ms);
    }
  }
}

void Cluster::write_description() {
  nlohmann::ordered_json entries = nlohmann::ordered_json::array();
  for (const auto& [id, node] : nodes_) {
    const NodeSpec& spec = *topology_.find_node(id);
    entries.push_back({{"site", scenario_.get_site(id.site).name},
                       {"index", id.index},
                       {"region", scenario_.get_site(id.site).region},
                       {"pid", node.last_pid},
                       {"native_address", spec.native_address},
                       {"rtmp_url", spec.rtmp_url},
                       {"http_url", spec.http_url},
                       {"srt_url", "srt://" + layout_.nodes.at(id).get_address(PortRole::srt)},
                       {"admin_url", layout_.nodes.at(id).get_admin_url()},
                       {"directory", std::filesystem::absolute(node.directory)}});
  }
  const nlohmann::ordered_json description{{"format_version", 1}, {"nodes", entries}};
  write_file_atomically(
      options_.state_directory / description_file_name,
      description.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  has_description_ = true;
}

ProcessUsage Cluster::measure_usage(NodeId id) {
  const Node& node = nodes_.at(id);
  ProcessUsage usage = node.ended_usage;
  if (node.process) {
    usage.add_usage(node.process->measure_usage());
  }
  return usage;
}

std::vector<NodeId> Cluster::list_running_nodes() const {
  std::vector<NodeId> running_nodes;
  for (const auto& [id, node] : nodes_) {
    if (node.process && !node.resume_time) {
      running_nodes.push_back(id);
    }
  }
  return running_nodes;
}

}  // namespace zephyr
