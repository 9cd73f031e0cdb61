#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/core_count.h"
#include "cli/command_registry.h"
#include "cli/testbed_commands/descriptions.h"
#include "simulator/path_fault_campaign.h"

namespace zephyr {
namespace {

constexpr uint64_t retention_seed_interval = 2;

struct SimulateOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  bool changes_topology = false;
  bool moderates_streams = false;
  unsigned job_count = count_usable_cores();
};

/// The campaign of overlapping faults, that of one long path fault, and for some seeds the first
/// one again with a short retention.
CampaignResult run_campaigns(uint64_t seed, bool changes_topology) {
  CampaignResult result = run_fault_campaign(seed, {}, changes_topology);
  const auto add_result = [&](const CampaignResult& next) {
    result.violation = next.violation;
    result.counters += next.counters;
    result.trace_hash ^= next.trace_hash;
  };
  if (result.violation.empty()) {
    add_result(run_path_fault_campaign(seed, all_path_faults[seed % all_path_faults.size()]));
  }
  if (result.violation.empty() && seed % retention_seed_interval == 0) {
    add_result(run_retention_campaign(seed));
  }
  return result;
}

void run_seeds(const SimulateOptions& options) {
  if (options.seed_count > 1) {
    spdlog::set_level(spdlog::level::off);
  }
  std::atomic<uint64_t> next_index = 0;
  std::mutex mutex;
  CampaignCounters totals;
  uint64_t failure_count = 0;
  uint64_t trace_hash = 0;
  const auto run_job = [&] {
    for (uint64_t index = next_index++; index < options.seed_count; index = next_index++) {
      const uint64_t seed = options.first_seed + index;
      const CampaignResult result =
          options.moderates_streams ? run_moderation_campaign(seed, {}, options.changes_topology)
                                    : run_campaigns(seed, options.changes_topology);
      const std::lock_guard lock(mutex);
      totals += result.counters;
      trace_hash ^= result.trace_hash;
      if (!result.violation.empty()) {
        ++failure_count;
        fmt::print(stderr, "seed {} failed {}\n", seed, result.violation);
      }
    }
  };
  std::vector<std::jthread> jobs;
  while (jobs.size() < std::min<uint64_t>(options.job_count, options.seed_count)) {
    jobs.emplace_back(run_job);
  }
  jobs.clear();
  fmt::print(
      "{} of {} seeds passed: {:.0f} simulated seconds, {} faults, {} sessions, {} frames "
      "delivered, {} packets recovered across paths, {} segments acknowledged, {} replayed, {} "
      "deleted, {} listings; trace "
      "hash {:016x}\n",
      options.seed_count - failure_count, options.seed_count, to_seconds(totals.simulated_time),
      totals.fault_count, totals.accepted_session_count, totals.delivered_frame_count,
      totals.recovered_packet_count, totals.acknowledged_segment_count,
      totals.replayed_segment_count, totals.deleted_segment_count, totals.listing_count,
      trace_hash);
  if (failure_count != 0) {
    throw CLI::RuntimeError(1);
  }
}

void define_simulate_command(CLI::App& command) {
  command.description(testbed_command_descriptions.at("simulate"));
  const auto options = std::make_shared<SimulateOptions>();
  command.add_option("--seed", options->first_seed, "First seed")->capture_default_str();
  command
      .add_option("--count", options->seed_count, "Number of seeds; a single one logs its faults")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->capture_default_str();
  command.add_flag("--topology-changes", options->changes_topology,
                   "Also change the topology during the faults");
  command.add_flag("--moderation", options->moderates_streams,
                   "Run only the campaign of overlapping faults, with stops, bans and revocations");
  command.add_option("--jobs", options->job_count, "Threads; default: one per core")
      ->check(CLI::Range(1U, UINT32_MAX));
  command.callback([options] { run_seeds(*options); });
}

const CommandRegistration simulate_registration("simulate", define_simulate_command);

}  // namespace
}  // namespace zephyr
