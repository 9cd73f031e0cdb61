// Runs a scenario in the simulator and prints its cost and delivery over time.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

struct Options {
  std::string scenario_path;
  std::optional<uint64_t> seed;
  std::optional<int> duration_s;
  uint32_t node_factor = 1;
  uint32_t viewer_factor = 1;
  uint32_t load_divisor = 1;
  int row_interval_ms = 1000;
  double batch_interval_ms = 0.5;
  bool is_idle = false;
  std::vector<std::string> metric_names;
  /// Pairs of sites, such as `sin-fra`.
  std::vector<std::string> link_names;
  SimulationConfig config;
};

Scenario load_scaled_scenario(const Options& options) {
  Scenario scenario = load_scenario(options.scenario_path);
  scenario.seed = options.seed.value_or(scenario.seed);
  if (options.duration_s) {
    scenario.duration = std::chrono::seconds(*options.duration_s);
  }
  for (ScenarioSite& site : scenario.sites) {
    site.node_count *= options.node_factor;
  }
  for (ViewerGroup& group : scenario.viewers) {
    group.count = group.count * options.viewer_factor / options.load_divisor;
  }
  StreamIndex stream_count = 0;
  for (PublisherGroup& group : scenario.publishers) {
    group.count = (group.count + options.load_divisor - 1) / options.load_divisor;
    group.first_stream = std::exchange(stream_count, stream_count + group.count);
  }
  for (ScenarioLink& link : scenario.links) {
    link.conditions.capacity_mbps /= options.load_divisor;
  }
  if (options.is_idle) {
    scenario.publishers.clear();
    scenario.viewers.clear();
    scenario.events.clear();
  }
  return scenario;
}

/// Prints a row for each interval. The metrics are the mean and largest increase of a node.
void run_workload(SimulatedWorkload& workload, const Options& options) {
  const Simulation& simulation = workload.get_simulation();
  const std::vector<NodeId> nodes = workload.get_scenario().list_nodes();
  const double node_count = nodes.size();
  fmt::print(
      "time_s healthy_nodes cpu_percent_per_node max_link_mbps queue_drops on_time missed {} {}\n",
      fmt::join(options.link_names, " "), fmt::join(options.metric_names, " "));
  std::vector<LinkCounters> previous_links(simulation.get_links().size());
  std::map<std::pair<std::string, NodeId>, double> previous_metrics;
  const Duration interval = std::chrono::milliseconds(options.row_interval_ms);
  const double interval_s = to_seconds(interval);
  for (Duration time = interval - SimulatedWorkload::start_delay;
       time <= workload.get_scenario().duration; time += interval) {
    const DeliveryCounts previous_counts = workload.get_counts();
    const std::clock_t start = std::clock();
    workload.run_until(time);
    const double cpu_s = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    std::map<std::string, double> load_percents;
    uint64_t max_link_bytes = 0;
    uint64_t drop_count = 0;
    for (size_t index = 0; index < previous_links.size(); ++index) {
      const LinkCounters& counters = simulation.get_links()[index].get_counters();
      const LinkCounters previous = std::exchange(previous_links[index], counters);
      max_link_bytes = std::max(max_link_bytes, counters.ip_bytes - previous.ip_bytes);
      const Scenario& scenario = workload.get_scenario();
      load_percents[scenario.get_site(scenario.get_source_site(index)).name + "-" +
                    scenario.get_site(scenario.get_destination_site(index)).name] =
          8e-4 / interval_s * (counters.ip_bytes - previous.ip_bytes) /
          simulation.get_links()[index].get_conditions().capacity_mbps;
      drop_count += counters.queue_drop_count - previous.queue_drop_count;
    }
    const auto healthy_count = std::ranges::count_if(nodes, [&](NodeId node) {
      return simulation.find_core(node) != nullptr && simulation.find_core(node)->is_healthy();
    });
    fmt::print("{:5.1f} {:5} {:7.3f} {:9.3f} {:7} {:8} {:7}", to_seconds(time), healthy_count,
               100 * cpu_s / interval_s / node_count, 8e-6 * max_link_bytes / interval_s,
               drop_count, workload.get_counts().on_time_count - previous_counts.on_time_count,
               workload.get_counts().missed_count - previous_counts.missed_count);
    for (const std::string& name : options.link_names) {
      fmt::print(" {:4.0f}", load_percents.at(name));
    }
    for (const std::string& name : options.metric_names) {
      double sum = 0;
      double maximum = 0;
      for (const NodeId node : nodes) {
        const double value = workload.get_metric(node, name);
        const double increase =
            std::max(value - std::exchange(previous_metrics[{name, node}], value), 0.0);
        sum += increase;
        maximum = std::max(maximum, increase);
      }
      fmt::print(" {:8.1f}/{:<6.0f}", sum / node_count, maximum);
    }
    fmt::print("\n");
    static_cast<void>(std::fflush(stdout));
  }
}

void print_summary(const SimulatedWorkload& workload) {
  const std::vector<Duration> joins = workload.list_join_times();
  if (joins.empty()) {
    return;
  }
  const DeliveryCounts& counts = workload.get_counts();
  fmt::print(
      "on_time_ratio {:.5f} decodable_ratio {:.5f} kept_decodable_ratio {:.5f} shed_frames {} "
      "max_stall_ms {} join_ms p50 {} "
      "p95 {} max {} "
      "home_directory_messages {} path_changes {}\n",
      workload.get_counts().get_on_time_ratio(), workload.get_counts().get_decodable_ratio(),
      static_cast<double>(counts.decodable_count) /
          std::max<double>(counts.on_time_count + counts.missed_count - counts.shed_count, 1),
      counts.shed_count, workload.get_max_stall() / 1ms, joins[joins.size() / 2] / 1ms,
      joins[joins.size() * 95 / 100] / 1ms, joins.back() / 1ms,
      workload.get_home_directory_message_count(),
      workload.sum_metric("routing_path_changes_total"));
  fmt::print("{}\n", workload.describe_cost_and_latency().dump());
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  using namespace zephyr;
  spdlog::set_level(spdlog::level::warn);
  Options options;
  CLI::App application("Runs a scenario in the simulator.");
  application.add_option("scenario", options.scenario_path, "Scenario file")->required();
  application.add_option("--seed", options.seed, "Replaces the scenario's seed");
  application.add_option("--duration", options.duration_s, "Replaces duration_s");
  application.add_option("--node-factor", options.node_factor, "Multiplies each site's nodes");
  application.add_option("--viewer-factor", options.viewer_factor, "Multiplies the viewers");
  application
      .add_option("--load-divisor", options.load_divisor,
                  "Divides the clients and the link capacities")
      ->check(CLI::PositiveNumber);
  const std::map<std::string, PlacementPolicy> policies{
      {"shortest_path", PlacementPolicy::shortest_path},
      {"hysteresis", PlacementPolicy::hysteresis},
      {"full", PlacementPolicy::full}};
  application
      .add_option("--policy", options.config.node.backbone.router.placement_policy,
                  "Placement policy")
      ->transform(CLI::CheckedTransformer(policies));
  application.add_option("--row-interval-ms", options.row_interval_ms, "Time per row")
      ->check(CLI::PositiveNumber);
  application.add_option("--batch-interval-ms", options.batch_interval_ms, "Time per iteration")
      ->check(CLI::PositiveNumber);
  application.add_flag("!--no-local-repair",
                       options.config.node.backbone.forwarding.enable_local_repair,
                       "Turns off detours and replays");
  application.add_flag("!--no-path-coding",
                       options.config.node.backbone.forwarding.enable_path_coding,
                       "Turns off the code across paths");
  application.add_option("--path-code-residual-loss",
                         options.config.node.backbone.forwarding.path_code_residual_loss,
                         "The share of late packets that this code is sized for");
  application.add_flag("--idle", options.is_idle, "Omits the clients and events");
  application
      .add_option("--link", options.link_names, "Adds a column with the load of FROM-TO in percent")
      ->delimiter(',');
  application.add_option("--metric", options.metric_names, "Adds a column")->delimiter(',');
  CLI11_PARSE(application, argc, argv);
  options.config.step_interval = from_milliseconds(options.batch_interval_ms);
  SimulatedWorkload workload(options.config, load_scaled_scenario(options));
  run_workload(workload, options);
  print_summary(workload);
} catch (const std::exception& error) {
  fmt::print(stderr, "overlay_simulation: {}\n", error.what());
  return 1;
}
