#include "testbed/relay_statistics.h"

#include "base/file_io.h"
#include "base/http/http_request.h"

namespace zephyr {

void RelayStatisticsCollector::request_statistics(const Cluster& cluster, NodeId node) {
  constexpr Duration timeout = 5s;
  replies_[{node, cluster.get_pid(node)}] = std::async(
      std::launch::async,
      [timeout, url = cluster.get_layout().nodes.at(node).get_admin_url(),
       label = cluster.get_topology().format_node(node),
       metrics_path = cluster.get_node_directory(node) / "metrics.txt"]() -> Result<std::string> {
        Result<std::string> reply =
            send_http_request(url + "/v1/stream-statistics", {.timeout = timeout});
        if (!reply) {
          return make_error("the figures of relay {} are missing: {}", label,
                            reply.error().message);
        }
        if (const Result<std::string> metrics =
                send_http_request(url + "/metrics", {.timeout = timeout})) {
          write_file_atomically(metrics_path, *metrics);
        }
        return reply;
      });
}

void RelayStatisticsCollector::add_to_measurements(RunMeasurements& measurements) {
  std::map<std::pair<NodeId, uint64_t>, uint64_t> node_peaks;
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
      uint64_t& peak = node_peaks[{process.first, std::stoull(stream, nullptr, 16)}];
      peak = std::max(peak, count.get<uint64_t>());
    }
  }
  for (const auto& [key, peak] : node_peaks) {
    measurements.home_load_peaks.push_back({key.first.site, StreamId{key.second}, peak});
  }
}

}  // namespace zephyr
