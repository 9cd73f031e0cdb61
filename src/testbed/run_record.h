#pragma once

#include <map>

#include "testbed/checker/home_load.h"
#include "testbed/checker/link_cost.h"
#include "testbed/emulator/link_emulator.h"
#include "testbed/history.h"
#include "testbed/hosts/host_record.h"
#include "testbed/node_traffic.h"

namespace zephyr {

/// What the testbed measures besides the clients' histories. No promise depends on it.
struct RunMeasurements {
  /// `directions` is empty in a run without the emulator.
  EmulatorStatistics emulator;
  /// By `DirectionIndex`, then by second of the run: the IP bytes offered to the link.
  std::vector<std::vector<uint64_t>> link_bytes_by_second;
  /// From the relays: how many streams had each number of path changes.
  std::map<uint32_t, uint64_t> stream_count_by_path_changes;
  std::vector<NodeHomeLoad> home_loads;
  LinkTraffic link_traffic;
  std::vector<NodeTraffic> node_traffic;
  /// By second of the run, summed over the relays; see `ProcessUsage`.
  std::vector<double> relay_cpu_s_by_second;
  std::vector<double> relay_wait_s_by_second;
  double relay_max_rss_mb = 0;
  std::vector<std::string> relay_settings;
  std::vector<std::string> relay_crashes;
  std::vector<std::string> warnings;
  /// For each machine: how far its run clock can be from the first machine's.
  std::vector<double> clock_error_bounds_ms;
  /// Parallel to `clock_error_bounds_ms`; empty in a history of version 5 or lower.
  std::vector<HostRecord> hosts;
};

/// Everything that one machine recorded of a run.
struct RunRecord {
  std::string scenario_name;
  std::string scenario_text;
  uint64_t seed = 0;
  /// Unix time; it tells runs of one scenario apart.
  double start_time_s = 0;
  /// The nodes whose relays and clients the record covers.
  std::vector<NodeId> nodes;
  History history;
  RunMeasurements measurements;
};

/// These throw errors that name `path`. `record` is not modified. The file omits
/// `history.streams`, which `Workload::list_streams` derives from the scenario and the seed.
void write_run_record(const std::filesystem::path& path, RunRecord& record);
RunRecord read_run_record(const std::filesystem::path& path);

/// Adds another machine's record of the same run to `merged`. Fails if the runs differ or the
/// records share a node or a machine.
Result<void> merge_run_record(RunRecord& merged, RunRecord other);

}  // namespace zephyr
