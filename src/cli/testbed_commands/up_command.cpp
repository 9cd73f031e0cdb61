#include <spdlog/spdlog.h>

#include "base/descriptor_limit.h"
#include "cli/command_registry.h"
#include "cli/testbed_commands/cluster_options.h"
#include "cli/testbed_commands/descriptions.h"
#include "net/fault_socket.h"
#include "testbed/cluster.h"
#include "testbed/demo_streams.h"
#include "testbed/shutdown_signal.h"

namespace zephyr {
namespace {

struct UpOptions {
  std::filesystem::path scenario_path;
  ClusterOptions cluster;
  bool runs_demo = false;
  bool skips_snapshots = false;
};

void print_nodes(const Cluster& cluster) {
  const Topology& topology = cluster.get_topology();
  fmt::print("{:<10} {:<24} {:<24} {:<17} {}\n", "node", "RTMP", "HTTP", "native", "admin");
  for (const auto& [id, address] : cluster.get_layout().nodes) {
    const NodeSpec& node = *topology.find_node(id);
    fmt::print("{:<10} {:<24} {:<24} {:<17} {}\n", topology.format_node(id), node.rtmp_url,
               node.http_url, node.native_address, address.get_admin_url());
  }
}

void run_cluster(UpOptions options) {
  const Scenario scenario = load_scenario(options.scenario_path);
  install_shutdown_handlers();
  raise_descriptor_limit();
  FaultServer fault_server(options.cluster.state_directory);
  if (!options.skips_snapshots) {
    const std::vector<NodeId> nodes = scenario.list_nodes();
    options.cluster.snapshot_nodes = {nodes.begin(), nodes.end()};
  }
  if (options.runs_demo) {
    options.cluster.relay_settings.push_back("admin.fault_directory=" +
                                             absolute(options.cluster.state_directory).string());
  }
  Cluster cluster(scenario, options.cluster);
  cluster.wait_until_ready(Clock().get_time() + Cluster::start_timeout);
  cluster.write_description();

  print_nodes(cluster);
  std::vector<std::unique_ptr<ChildProcess>> encoders;
  if (options.runs_demo) {
    encoders = start_demo_streams(cluster, options.cluster.state_directory);
  }
  fmt::print("\nThe cluster is ready. Press Ctrl-C to stop it.\n");
  std::fflush(stdout);

  while (!is_shutdown_requested()) {
    cluster.update_nodes();
    std::erase_if(encoders, [](const auto& encoder) {
      if (encoder->has_exited()) {
        spdlog::warn("a demo stream's ffmpeg {}", encoder->describe_exit());
      }
      return encoder->has_exited();
    });
    fault_server.serve_request(10ms, [&](std::string_view json_text) {
      const ScenarioEvent event = parse_json_event(json_text, scenario);
      if (event.is_workload_event()) {
        throw_error(
            "{} acts on the clients of `zephyr run`; `zephyr fault` applies link, site, "
            "node and clock events",
            event.description);
      }
      if (event.disk == DiskState::stale && options.skips_snapshots) {
        throw_error(R"(disk "stale" needs a cluster started without --no-disk-snapshots)");
      }
      cluster.apply_event(event);
      spdlog::info("applied {}", event.description);
      return event.description;
    });
  }
}

void define_up_command(CLI::App& command) {
  command.description(testbed_command_descriptions.at("up"));
  const auto options = std::make_shared<UpOptions>();
  command.add_option("scenario", options->scenario_path, "Scenario file")->required();
  command
      .add_option("--state-dir", options->cluster.state_directory,
                  "Directory for cluster.json, logs and data")
      ->required();
  add_cluster_options(command, options->cluster);
  command.add_flag("--demo", options->runs_demo, "Publish live test streams with ffmpeg");
  command.add_flag("--no-disk-snapshots", options->skips_snapshots,
                   "Do not keep the copies that restarts with a stale disk need");
  command.callback([options] { run_cluster(*options); });
}

const CommandRegistration up_registration("up", define_up_command);

}  // namespace
}  // namespace zephyr
