// Nodes share the networks of their machines, which pause or fall short for a while, in the
// simulator. Prints how much the nodes send in response, and when they recover.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

struct Options {
  std::string scenario_path;
  uint64_t seed = 1;
  size_t host_count = 1;
  double capacity_ratio = 1.3;
  double fault_ratio = 0;
  int fault_duration_ms = 1000;
  int buffer_ms = 1000;
  std::vector<std::string> metric_names;
};

constexpr Duration measurement_start = 5s;
constexpr Duration fault_start = 7s;
constexpr Duration row_interval = 500ms;

uint64_t sum_offered_bytes(const std::vector<HostNetwork>& hosts) {
  uint64_t bytes = 0;
  for (const HostNetwork& host : hosts) {
    bytes += host.offered_bytes;
  }
  return bytes;
}

void schedule_fault(const Options& options, HostNetwork& host, Simulation& simulation) {
  const double load_bps = 8.0 * host.offered_bytes / to_seconds(fault_start - measurement_start);
  const Duration end_time = simulation.get_time() + options.fault_duration_ms * 1ms;
  host.max_wait = options.buffer_ms * 1ms;
  host.capacity_bps = options.capacity_ratio * load_bps;
  if (options.fault_ratio == 0) {
    host.busy_end_s = to_seconds(end_time);
    return;
  }
  simulation.schedule_action(
      end_time, [&host, capacity_bps = host.capacity_bps] { host.capacity_bps = capacity_bps; });
  host.capacity_bps = options.fault_ratio * load_bps;
}

void run_fault(const Options& options) {
  Scenario scenario = load_scenario(options.scenario_path);
  scenario.seed = options.seed;
  std::vector<HostNetwork> hosts(options.host_count);
  SimulatedWorkload workload({.step_interval = 4ms}, scenario);
  Simulation& simulation = workload.get_simulation();
  workload.run_until(measurement_start);
  size_t node_count = 0;
  for (const NodeId node : scenario.list_nodes()) {
    simulation.set_host_network(node, hosts[node_count++ % hosts.size()]);
  }
  workload.run_until(fault_start - row_interval);

  fmt::print("time_s offered_ratio max_queue_ms on_time_ratio {}\n",
             fmt::join(options.metric_names, " "));
  const double row_bytes =
      sum_offered_bytes(hosts) / ((fault_start - measurement_start) / row_interval - 1.0);
  double row_frame_count = 0;
  double peak_ratio = 0;
  double missed_s = 0;
  Duration recovery_time{};
  for (Duration time = fault_start; time <= scenario.duration; time += row_interval) {
    const uint64_t start_bytes = sum_offered_bytes(hosts);
    const uint64_t start_frame_count = workload.get_counts().on_time_count;
    std::vector<double> start_values;
    start_values.reserve(options.metric_names.size());
    for (const std::string& name : options.metric_names) {
      start_values.push_back(workload.sum_metric(name));
    }
    workload.run_until(time);
    const double frame_count = workload.get_counts().on_time_count - start_frame_count;
    if (time == fault_start) {
      row_frame_count = frame_count;
      for (HostNetwork& host : hosts) {
        schedule_fault(options, host, simulation);
      }
    }
    const double offered_ratio = (sum_offered_bytes(hosts) - start_bytes) / row_bytes;
    const double on_time_ratio = frame_count / row_frame_count;
    const double queue_s = std::ranges::max(hosts, {}, &HostNetwork::busy_end_s).busy_end_s -
                           to_seconds(simulation.get_time());
    fmt::print("{:4.1f} {:5.2f} {:5.0f} {:5.3f}", to_seconds(time - fault_start), offered_ratio,
               1e3 * std::max(queue_s, 0.0), on_time_ratio);
    for (size_t index = 0; index < start_values.size(); ++index) {
      fmt::print(" {:9.0f}",
                 workload.sum_metric(options.metric_names[index]) - start_values[index]);
    }
    fmt::print("\n");
    static_cast<void>(std::fflush(stdout));
    peak_ratio = std::max(peak_ratio, offered_ratio);
    missed_s += (1 - on_time_ratio) * to_seconds(row_interval);
    recovery_time = on_time_ratio < 0.97 ? time - fault_start : recovery_time;
  }
  fmt::print("peak_offered_ratio {:.2f} missed_s {:.2f} last_bad_s {:.1f}\n", peak_ratio, missed_s,
             to_seconds(recovery_time));
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) try {
  spdlog::set_level(spdlog::level::err);
  zephyr::Options options;
  CLI::App application("Simulates machines whose networks saturate.");
  application.add_option("scenario", options.scenario_path, "With a steady load from second 5 on")
      ->required();
  application.add_option("--seed", options.seed, "Replaces the scenario's seed");
  application
      .add_option("--hosts", options.host_count, "The nodes are dealt to this many machines")
      ->check(CLI::PositiveNumber);
  application.add_option("--capacity-ratio", options.capacity_ratio, "A network's, over its load");
  application.add_option("--fault-ratio", options.fault_ratio, "The same during the fault");
  application.add_option("--fault-ms", options.fault_duration_ms, "The duration of the fault");
  application.add_option("--buffer-ms", options.buffer_ms, "The longest queue of a network");
  application.add_option("--metric", options.metric_names, "Adds a column")->delimiter(',');
  CLI11_PARSE(application, argc, argv);
  zephyr::run_fault(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "host_saturation: {}\n", error.what());
  return 1;
}
