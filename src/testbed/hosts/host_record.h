#pragma once

#include <string>
#include <vector>

#include "testbed/history.h"

namespace zephyr {

/// What the `HostProbe` of one machine measured, in run time.
struct HostRecord {
  /// Into `--hosts`.
  uint32_t index = 0;
  /// The first so many entries run the clients.
  uint32_t client_host_count = 0;
  std::string address;
  std::vector<NodeId> nodes;
  bool has_clients = false;
  /// A core ran no probe thread. Sorted and disjoint.
  std::vector<TimeRange> processor_stalls;
  /// The cores lost most of their time to steal. Sorted and disjoint.
  std::vector<TimeRange> steal_stalls;
  /// A thread of the load generator waited for a core. Sorted and disjoint.
  std::vector<TimeRange> load_stalls;
  /// No peer's echo arrived in time. Sorted and disjoint.
  std::vector<TimeRange> network_stalls;
  uint64_t sent_echo_count = 0;
  uint64_t timely_echo_count = 0;
  /// By second of the run. The percentages are of all cores; the rates are of the busiest device.
  std::vector<uint32_t> busy_percent;
  std::vector<uint32_t> steal_percent;
  std::vector<uint32_t> sent_mbps;
  std::vector<uint32_t> received_mbps;

  /// The stalls that the second verdict exempts for this machine's clients. Its own relays can
  /// cause `load_stalls`, so those count only if `nodes` is empty.
  [[nodiscard]] std::vector<TimeRange> list_exempt_stalls() const;
};

}  // namespace zephyr
