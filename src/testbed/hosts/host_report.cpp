#include "testbed/hosts/host_report.h"

namespace zephyr {
namespace {

Report describe_stalls(const std::vector<TimeRange>& stalls) {
  Report entries = Report::array();
  for (const TimeRange& stall : stalls) {
    entries.push_back({{"time_s", to_seconds(stall.begin)},
                       {"length_ms", to_milliseconds(stall.end - stall.begin)}});
  }
  return entries;
}

}  // namespace

Report describe_hosts(const Scenario& scenario, std::vector<HostRecord> hosts) {
  std::ranges::sort(hosts, {}, &HostRecord::index);
  const Topology topology = scenario.make_topology();
  Report entries = Report::array();
  for (const HostRecord& host : hosts) {
    std::vector<std::string> nodes;
    nodes.reserve(host.nodes.size());
    for (const NodeId node : host.nodes) {
      nodes.push_back(topology.format_node(node));
    }
    entries.push_back(
        {{"index", host.index},
         {"address", host.address},
         {"nodes", nodes},
         {"processor_stalls", describe_stalls(host.processor_stalls)},
         {"steal_stalls", describe_stalls(host.steal_stalls)},
         {"load_stalls", describe_stalls(host.load_stalls)},
         {"network_stalls", describe_stalls(host.network_stalls)},
         {"timely_echo_ratio", divide_counts(host.timely_echo_count, host.sent_echo_count)},
         {"busy_percent_by_second", host.busy_percent},
         {"steal_percent_by_second", host.steal_percent},
         {"sent_mbps_by_second", host.sent_mbps},
         {"received_mbps_by_second", host.received_mbps}});
  }
  return entries;
}

}  // namespace zephyr
