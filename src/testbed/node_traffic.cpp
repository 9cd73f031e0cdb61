#include "testbed/node_traffic.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <map>
#include <numeric>
#include <ranges>

namespace zephyr {
namespace {

/// Adds the samples whose lines start with `prefix`.
uint64_t sum_samples(std::string_view metrics, std::string_view prefix) {
  double sum = 0;
  for (const auto range : std::views::split(metrics, '\n')) {
    const std::string_view line(range);
    if (double value = 0; line.starts_with(prefix) &&
                          absl::SimpleAtod(std::string(line.substr(line.rfind(' ') + 1)), &value)) {
      sum += value;
    }
  }
  return static_cast<uint64_t>(sum);
}

}  // namespace

NodeTraffic parse_node_traffic(NodeId node, std::string_view site_name, std::string_view metrics) {
  constexpr std::string_view media_metric = "zephyr_channel_media_bytes_total";
  const uint64_t in_site_bytes =
      sum_samples(metrics, fmt::format("{}{{neighbor=\"{}/", media_metric, site_name));
  return {.node = node,
          .in_site_bytes = in_site_bytes,
          .link_bytes = sum_samples(metrics, media_metric) - in_site_bytes,
          .ingested_bytes = sum_samples(metrics, "zephyr_ingest_bytes_total"),
          .client_bytes = sum_samples(metrics, "zephyr_edge_sent_bytes_total")};
}

nlohmann::ordered_json describe_node_traffic(std::span<const NodeTraffic> traffic) {
  double copied_bytes = 0;
  double received_bytes = 0;
  std::map<SiteId, std::map<NodeIndex, double>> client_bytes;
  for (const NodeTraffic& entry : traffic) {
    copied_bytes += static_cast<double>(entry.in_site_bytes);
    received_bytes += static_cast<double>(entry.link_bytes + entry.ingested_bytes);
    client_bytes[entry.node.site][entry.node.index] += static_cast<double>(entry.client_bytes);
  }
  // A site with few viewers cannot be balanced, so it counts against the busiest site's mean.
  double max_node_bytes = 0;
  double max_mean_bytes = 0;
  for (const auto& [site, nodes] : client_bytes) {
    const auto bytes = std::views::values(nodes);
    if (nodes.size() > 1) {
      max_node_bytes = std::max(max_node_bytes, std::ranges::max(bytes));
      max_mean_bytes =
          std::max(max_mean_bytes, std::accumulate(bytes.begin(), bytes.end(), 0.0) / nodes.size());
    }
  }
  const auto divide_bytes = [](double bytes, double total) {
    return total == 0 ? nlohmann::ordered_json() : nlohmann::ordered_json(bytes / total);
  };
  return {{"in_site_copy_ratio", divide_bytes(copied_bytes, received_bytes)},
          {"node_load_ratio", divide_bytes(max_node_bytes, max_mean_bytes)}};
}

}  // namespace zephyr
