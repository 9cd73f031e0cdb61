#pragma once

#include <future>

#include "testbed/cluster.h"
#include "testbed/run_record.h"

namespace zephyr {

/// Collects the few report figures that only relays know, in the background.
class RelayStatisticsCollector {
 public:
  /// Asks a running node for its figures, which replace earlier ones of the same process, and saves
  /// its Prometheus metrics as `metrics.txt` in its directory.
  void request_statistics(const Cluster& cluster, NodeId node);

  /// Waits for the replies and adds them up. A node that did not answer gives a warning.
  void add_to_measurements(RunMeasurements& measurements, TimePoint start_time);

 private:
  struct Reply {
    std::string body;
    TimePoint request_time;
    TimePoint receive_time;
    LinkTraffic link_traffic;
    NodeTraffic node_traffic;
  };

  /// By node and process id.
  std::map<std::pair<NodeId, pid_t>, std::future<Result<Reply>>> replies_;
};

}  // namespace zephyr
