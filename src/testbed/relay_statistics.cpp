#include "testbed/relay_statistics.h"

#include "base/file_io.h"
#include "testbed/admin_client.h"

namespace zephyr {

void RelayStatisticsCollector::request_statistics(const Cluster& cluster, NodeId node) {
  constexpr Duration timeout = 5s;
  replies_[{node, cluster.get_pid(node)}] = std::async(
      std::launch::async,
      [timeout, port = cluster.get_layout().nodes.at(node).get_port(PortRole::admin),
       label = cluster.get_topology().format_node(node),
       metrics_path = cluster.get_node_directory(node) / "metrics.txt"]() -> Result<std::string> {
        Result<std::string> reply = fetch_admin_page(port, "/v1/stream-statistics", timeout);
        if (!reply) {
          return make_error("the figures of relay {} are missing: {}", label,
                            reply.error().message);
        }
        if (const Result<std::string> metrics = fetch_admin_page(port, "/metrics", timeout)) {
          write_file_atomically(metrics_path, *metrics);
        }
        return reply;
      });
}

void RelayStatisticsCollector::add_to_measurements(RunMeasurements& measurements) {
  // The sum of a stream's peaks over a site's nodes is an upper bound of the site's peak.
  std::map<std::pair<SiteId, std::string>, uint64_t> site_peaks;
  std::map<std::pair<NodeId, std::string>, uint64_t> node_peaks;
  for (auto& [process, future] : std::exchange(replies_, {})) {
    const Result<std::string> reply = future.get();
    if (!reply) {
      measurements.warnings.push_back(reply.error().message);
      continue;
    }
    const auto statistics = nlohmann::json::parse(*reply);
    for (const auto& [changes, count] : statistics.at("stream_count_by_path_changes").items()) {
      measurements.stream_count_by_path_changes[std::stoul(changes)] += count.get<uint64_t>();
    }
    for (const auto& [stream, count] : statistics.at("home_directory_messages").items()) {
      uint64_t& peak = node_peaks[{process.first, stream}];
      peak = std::max(peak, count.get<uint64_t>());
    }
  }
  for (const auto& [key, peak] : node_peaks) {
    measurements.home_directory_messages = std::max(
        measurements.home_directory_messages, site_peaks[{key.first.site, key.second}] += peak);
  }
}

}  // namespace zephyr
