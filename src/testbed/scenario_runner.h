#pragma once

#include "testbed/cluster.h"
#include "testbed/load/load_generator.h"
#include "testbed/run_record.h"

namespace zephyr {

struct RunOptions {
  /// `snapshot_nodes` is derived from the scenario's events.
  ClusterOptions cluster;
  /// With `cluster.hosts`: when the workload starts, in Unix time on the first host's wall clock.
  double start_time_s = 0;
  /// 0 derives it from the workload.
  size_t load_thread_count = 0;
  size_t clients_per_connection = LoadOptions().clients_per_connection;
};

/// Starts this machine's relays, runs its share of the workload and the events, and stops them.
/// Prints progress to the standard error. Throws if the cluster does not start, and on a shutdown
/// signal.
RunRecord run_scenario(const Scenario& scenario, RunOptions options);

}  // namespace zephyr
