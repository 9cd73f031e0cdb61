#include "testbed/checker/link_cost.h"

#include <absl/strings/numbers.h>

#include <limits>
#include <ranges>

#include "testbed/element_sums.h"

namespace zephyr {
namespace {

constexpr std::pair<std::string_view, uint64_t LinkTraffic::*> traffic_metrics[] = {
    {"channel_sent_bytes_total", &LinkTraffic::sent_bytes},
    {"channel_media_bytes_total", &LinkTraffic::media_bytes},
    {"channel_storage_bytes_total", &LinkTraffic::storage_bytes},
    {"channel_report_bytes_total", &LinkTraffic::report_bytes},
    {"channel_retransmitted_bytes_total", &LinkTraffic::retransmitted_bytes},
    {"channel_parity_bytes_total", &LinkTraffic::parity_bytes},
    {"egress_watched_bytes_total", &LinkTraffic::watched_bytes},
    {"egress_lingering_bytes_total", &LinkTraffic::lingering_bytes},
    {"egress_unsubscribed_bytes_total", &LinkTraffic::unsubscribed_bytes},
};

}  // namespace

void RequiredBytes::add_delivery(const Scenario& scenario, const PathTree& tree, SiteId site,
                                 uint64_t byte_count, SiteSet& reached_sites) {
  while (!reached_sites.contains(site)) {
    reached_sites.insert(site);
    if (const std::optional<DirectionIndex> hop = tree.last_hop[std::to_underlying(site)]) {
      media_bytes_by_link[*hop / 2] += byte_count;
      site = scenario.get_source_site(*hop);
    }
  }
}

void RequiredBytes::add_recording(const Scenario& scenario, const FaultPhase& phase, SiteId source,
                                  uint64_t byte_count) {
  const PathTree& tree = phase.get_paths(source);
  size_t nearest = std::to_underlying(source);
  double min_delay_ms = std::numeric_limits<double>::infinity();
  for (size_t index = 0; index < scenario.sites.size(); ++index) {
    if (tree.delay_ms[index] < min_delay_ms &&
        scenario.sites[index].region != scenario.get_site(source).region) {
      min_delay_ms = tree.delay_ms[index];
      nearest = index;
    }
  }
  while (const std::optional<DirectionIndex> hop = tree.last_hop[nearest]) {
    recording_bytes += byte_count;
    nearest = std::to_underlying(scenario.get_source_site(*hop));
  }
}

RequiredBytes& RequiredBytes::operator+=(const RequiredBytes& other) {
  add_elements(media_bytes_by_link, other.media_bytes_by_link);
  recording_bytes += other.recording_bytes;
  return *this;
}

LinkTraffic& LinkTraffic::operator+=(const LinkTraffic& other) {
  for (const auto& [name, field] : traffic_metrics) {
    this->*field += other.*field;
  }
  return *this;
}

void LinkTrafficSink::add_prometheus_text(std::string_view text) {
  constexpr std::string_view name_prefix = "zephyr_";
  constexpr std::string_view label_prefix = "{neighbor=\"";
  for (const auto range : std::views::split(text, '\n')) {
    const std::string_view line(range);
    const size_t name_end = line.find_first_of("{ ");
    double value = 0;
    if (line.starts_with(name_prefix) && name_end != std::string_view::npos &&
        absl::SimpleAtod(std::string(line.substr(line.rfind(' ') + 1)), &value)) {
      std::string_view neighbor = line.substr(name_end);
      neighbor = neighbor.starts_with(label_prefix) ? neighbor.substr(label_prefix.size()) : "";
      add_counter(line.substr(name_prefix.size(), name_end - name_prefix.size()), "", value,
                  {{"neighbor", neighbor.substr(0, neighbor.find('"'))}});
    }
  }
}

void LinkTrafficSink::add_counter(std::string_view name, std::string_view /*help*/, double value,
                                  const MetricLabels& labels) {
  for (const auto& [metric_name, field] : traffic_metrics) {
    if (name == metric_name) {
      // A channel's first label is the neighbor, as SITE/INDEX.
      const std::string_view neighbor = labels.empty() ? std::string_view() : labels[0].second;
      if (neighbor.substr(0, neighbor.rfind('/')) != site_name_) {
        traffic_.*field += static_cast<uint64_t>(value);
      }
    }
  }
}

nlohmann::ordered_json describe_link_cost(uint64_t ip_bytes, const RequiredBytes& required,
                                          const LinkTraffic& traffic) {
  nlohmann::ordered_json figures{{"link_cost_ratio", nullptr}, {"link_cost_parts", nullptr}};
  uint64_t media_bytes = 0;
  for (const auto& [link, byte_count] : required.media_bytes_by_link) {
    media_bytes += byte_count;
  }
  const auto required_bytes = static_cast<double>(media_bytes + required.recording_bytes);
  if (ip_bytes == 0 || required_bytes == 0) {
    return figures;
  }
  const double ratio = static_cast<double>(ip_bytes) / required_bytes;
  figures["link_cost_ratio"] = ratio;
  if (traffic.media_bytes + traffic.storage_bytes == 0) {
    return figures;
  }
  // Relays are asked shortly before the end, and forget closed channels, so only their proportions
  // are used.
  const auto compute_part = [&](uint64_t byte_count) {
    return ratio * static_cast<double>(byte_count) / static_cast<double>(traffic.sent_bytes);
  };
  const double media = static_cast<double>(media_bytes) / required_bytes;
  // An unwatched byte is taken to cross as many links as a watched one.
  const double lingering =
      media * static_cast<double>(traffic.lingering_bytes + traffic.unsubscribed_bytes) /
      static_cast<double>(std::max<uint64_t>(traffic.watched_bytes, 1));
  figures["link_cost_parts"] = {
      {"media", media},
      {"recording", compute_part(traffic.storage_bytes)},
      {"lingering", lingering},
      {"detours", compute_part(traffic.media_bytes) - media - lingering},
      {"headers",
       ratio - compute_part(traffic.media_bytes + traffic.storage_bytes + traffic.report_bytes +
                            traffic.retransmitted_bytes + traffic.parity_bytes)},
      {"feedback", compute_part(traffic.report_bytes)},
      {"retransmission", compute_part(traffic.retransmitted_bytes)},
      {"parity", compute_part(traffic.parity_bytes)}};
  return figures;
}

}  // namespace zephyr
