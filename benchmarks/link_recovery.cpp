// Compares the recovery modes on a chain of channels in virtual time, as a Markdown table.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "link/simulated_path.h"

int main(int argument_count, char** arguments) {
  using namespace zephyr;
  CLI::App application("Compares the link recovery modes in virtual time");
  std::vector<double> delays_ms{20, 125, 30};
  std::vector<std::string> mode_names{"arq", "duplicates", "fec", "hybrid"};
  LinkConditions lossy{.loss_percent = 5, .capacity_mbps = 850};
  bool is_loss_on_all_hops = false;
  double pause_ms = 0;
  double scheduling_delay_ms = 0;
  double duration_s = 20;
  PathWorkload workload;
  double target_lead_ms = to_milliseconds(workload.config.target_lead);
  const std::map<std::string, RecoveryMode> modes{{"arq", RecoveryMode::arq},
                                                  {"duplicates", RecoveryMode::duplicates},
                                                  {"fec", RecoveryMode::fec},
                                                  {"hybrid", RecoveryMode::hybrid}};
  application.option_defaults()->always_capture_default();
  application.add_option("--delays-ms", delays_ms, "One-way delay of each hop");
  application.add_option("--modes", mode_names)->check(CLI::IsMember(modes));
  application.add_option("--loss-percent", lossy.loss_percent, "On the longest hop");
  application.add_flag("--all-hops", is_loss_on_all_hops, "Apply the loss to every hop");
  application.add_option("--burst-packets", lossy.loss_burst_packets);
  application.add_option("--burst-ms", lossy.loss_burst_ms);
  application.add_option("--capacity-mbps", lossy.capacity_mbps);
  application.add_option("--pause-ms", pause_ms, "Pause of the longest hop's receiver each second");
  application.add_option("--scheduling-delay-ms", scheduling_delay_ms,
                         "Mean of each node's random pauses, about one per second");
  application.add_option("--duration-s", duration_s)->check(CLI::Range(3, 3600));
  application.add_option("--target-lead-ms", target_lead_ms);
  application.add_option("--target-residual-loss", workload.config.target_residual_loss);
  application.add_option("--deadline-residual-loss", workload.config.deadline_residual_loss);
  application.add_flag("--prefer-parity", workload.prefers_parity);
  application.add_option("--streams", workload.stream_count)->check(CLI::PositiveNumber);
  application.add_option("--seed", workload.seed);
  CLI11_PARSE(application, argument_count, arguments);

  workload.duration = from_seconds(duration_s);
  workload.mean_scheduling_delay = from_milliseconds(scheduling_delay_ms);
  workload.pause_duration = from_milliseconds(pause_ms);
  workload.config.target_lead = from_milliseconds(target_lead_ms);
  for (const double delay_ms : delays_ms) {
    LinkConditions& hop = workload.hops.emplace_back(lossy);
    hop.delay_ms = delay_ms;
    hop.jitter_ms = 0.5 + delay_ms / 30;
    if (!is_loss_on_all_hops && delay_ms < std::ranges::max(delays_ms)) {
      hop.loss_percent = 0;
    }
  }
  fmt::print(
      "| Mode | On time % | Decodable % | Overhead % | p50 ms | p99 ms | p99.9 ms |"
      " Over 350 ms % | Keyframe p99 ms |\n");
  fmt::print("| --- | --- | --- | --- | --- | --- | --- | --- | --- |\n");
  for (const std::string& name : mode_names) {
    workload.config.recovery_mode = modes.at(name);
    const PathResult result = SimulatedPath(workload).run_workload();
    fmt::print("| {} | {:.3f} | {:.3f} | {:.1f} | {:.0f} | {:.0f} | {:.0f} | {:.3f} | {:.0f} |\n",
               name, 100 * result.on_time_ratio, 100 * result.decodable_ratio,
               100 * result.overhead_ratio, to_milliseconds(result.median_latency),
               to_milliseconds(result.p99_latency), to_milliseconds(result.p999_latency),
               100 * result.slow_ratio, to_milliseconds(result.keyframe_p99_latency));
  }
}
