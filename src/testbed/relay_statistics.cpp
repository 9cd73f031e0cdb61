#include "testbed/relay_statistics.h"

#include "base/clock.h"
#include "base/file_io.h"
#include "net/http_request.h"

namespace zephyr {

void RelayStatisticsCollector::request_statistics(const Cluster& cluster, NodeId node) {
  constexpr Duration timeout = 5s;
  replies_[{node, cluster.get_pid(node)}] = std::async(
      std::launch::async,
      [timeout, node, url = cluster.get_layout().nodes.at(node).get_admin_url(),
       label = cluster.get_topology().format_node(node),
       metrics_path = cluster.get_node_directory(node) / "metrics.txt"]() -> Result<Reply> {
        const Clock clock;
        const TimePoint request_time = clock.get_time();
        Result<std::string> reply =
            send_http_request(url + "/v1/stream-statistics", {.timeout = timeout});
        if (!reply) {
          return make_error("the figures of relay {} are missing: {}", label,
                            reply.error().message);
        }
        const TimePoint receive_time = clock.get_time();
        const Result<std::string> metrics =
            send_http_request(url + "/metrics", {.timeout = timeout});
        const std::string site_name = label.substr(0, label.rfind('/'));
        LinkTraffic traffic;
        if (metrics) {
          write_file_atomically(metrics_path, *metrics);
          LinkTrafficSink(site_name, traffic).add_prometheus_text(*metrics);
        }
        return Reply{std::move(*reply), request_time, receive_time, traffic,
                     parse_node_traffic(node, site_name, metrics.value_or(""))};
      });
}

void RelayStatisticsCollector::add_to_measurements(RunMeasurements& measurements,
                                                   TimePoint start_time) {
  for (auto& [process, future] : std::exchange(replies_, {})) {
    const Result<Reply> reply = future.get();
    if (!reply) {
      measurements.warnings.push_back(reply.error().message);
      continue;
    }
    measurements.link_traffic += reply->link_traffic;
    measurements.node_traffic.push_back(reply->node_traffic);
    const auto statistics = nlohmann::json::parse(reply->body);
    for (const auto& [changes, count] : statistics.at("stream_count_by_path_changes").items()) {
      measurements.stream_count_by_path_changes[std::stoul(changes)] += count.get<uint64_t>();
    }
    // The relay measures ages on its own clock, at some time between the request and the reply.
    const Duration request_time = reply->request_time - start_time;
    const Duration max_drift = request_time * Cluster::max_clock_drift_ppm / 1'000'000;
    for (const auto& [stream, count] : statistics.at("home_directory_messages").items()) {
      NodeHomeLoad load{.site = process.first.site,
                        .stream = StreamId{std::stoull(stream, nullptr, 16)},
                        .peak_count = count.get<uint64_t>(),
                        .time_error = reply->receive_time - reply->request_time + 2 * max_drift};
      for (const int64_t age_us : statistics.at("home_directory_ages_us").at(stream)) {
        load.arrival_times.push_back(request_time - max_drift - Duration(age_us));
      }
      measurements.home_loads.push_back(std::move(load));
    }
  }
}

}  // namespace zephyr
