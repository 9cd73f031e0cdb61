#include "site/node_report.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

uint8_t clamp_percent(uint32_t value) {
  return std::min(value, 100U);
}

}  // namespace

LinkSample combine_samples(std::span<const LinkSample> samples) {
  // Gives the probes of an idle channel some weight.
  constexpr double idle_weight_bps = 100e3;
  LinkSample result;
  double total_weight = 0;
  double queued_weight = 0;
  size_t active_count = 0;
  size_t queued_count = 0;
  double bursty_weight = 0;
  double delay_s = 0;
  double jitter_s = 0;
  double queue_delay_s = 0;
  for (const LinkSample& sample : samples) {
    result.burst_duration = std::max(result.burst_duration, sample.burst_duration);
    result.burst_loss_ratio = std::max(result.burst_loss_ratio, sample.burst_loss_ratio);
    if (!sample.is_up) {
      continue;
    }
    const double weight = sample.load_bps + idle_weight_bps;
    total_weight += weight;
    delay_s += weight * to_seconds(sample.delay);
    jitter_s += weight * to_seconds(sample.jitter);
    queue_delay_s += weight * to_seconds(sample.queue_delay);
    result.loss_ratio += weight * sample.loss_ratio;
    result.min_round_trip = result.is_up ? std::min(result.min_round_trip, sample.min_round_trip)
                                         : sample.min_round_trip;
    result.load_bps += sample.load_bps;
    result.sent_bps += sample.sent_bps;
    result.delivered_bps += sample.delivered_bps;
    result.demand_ratio += sample.demand_ratio;
    bursty_weight += sample.burst_duration > 0us ? weight : 0;
    queued_weight += sample.is_queued ? weight : 0;
    if (sample.sent_bps > idle_weight_bps || sample.is_queued) {
      ++active_count;
      queued_count += sample.is_queued ? 1 : 0;
    }
    result.is_up = true;
  }
  if (result.is_up) {
    result.delay = from_seconds(delay_s / total_weight);
    result.jitter = from_seconds(jitter_s / total_weight);
    result.queue_delay = from_seconds(queue_delay_s / total_weight);
    result.loss_ratio /= total_weight;
    // All channels share the link, so a queue or bursts that only a few of them see are a node's.
    // One node's retransmissions can be most of the load, so the active channels count too.
    result.is_queued = queued_weight > total_weight / 2 && 2 * queued_count > active_count;
    if (bursty_weight <= total_weight / 2) {
      result.burst_duration = {};
      result.burst_loss_ratio = 0;
    }
  }
  return result;
}

bool has_working_link(const NodeReport& report) {
  return std::ranges::any_of(report.links, [](const auto& link) { return link.second.is_up; });
}

void to_proto(const NodeStatus& status, proto::site::NodeStatus* output) {
  output->set_boot_id(std::to_underlying(status.boot_id));
  output->set_is_registrar_recovered(status.is_registrar_recovered);
  output->set_is_store_writable(status.is_store_writable);
  output->set_is_accepting_clients(status.is_accepting_clients);
  output->set_edge_load_percent(status.edge_load_percent);
  output->set_is_slow(status.is_slow);
  output->set_is_draining(status.is_draining);
  output->set_shed_level(status.shed_level);
  output->set_recovered_cell_mask(status.recovered_cell_mask);
  output->set_is_at_publisher_limit(status.is_at_publisher_limit);
  output->set_is_at_connection_limit(status.is_at_connection_limit);
  output->set_has_other_regions(status.has_other_regions);
  output->set_protocol_version(std::to_underlying(status.protocol_version));
  output->set_configuration_version(status.configuration_version);
  output->set_founding_digest(status.founding_digest);
  output->set_is_repair_pending(status.is_repair_pending);
  output->set_has_unreachable_segments(status.has_unreachable_segments);
  output->set_is_counting_segments(status.is_counting_segments);
  output->set_is_catalog_catching_up(status.is_catalog_catching_up);
  output->set_has_declared_loss(status.has_declared_loss);
  output->set_unrecovered_catalog_mask(status.unrecovered_catalog_mask);
  output->set_lacks_catalog_records(status.lacks_catalog_records);
  output->set_is_delayed(status.is_delayed);
}

NodeStatus from_proto(const proto::site::NodeStatus& status) {
  return {.boot_id = BootId{status.boot_id()},
          .is_registrar_recovered = status.is_registrar_recovered(),
          .is_store_writable = status.is_store_writable(),
          .is_accepting_clients = status.is_accepting_clients(),
          .edge_load_percent = clamp_percent(status.edge_load_percent()),
          .is_slow = status.is_slow(),
          .shed_level = is_valid_measurement(status.shed_level()) ? status.shed_level() : 0,
          .is_draining = status.is_draining(),
          .recovered_cell_mask = status.recovered_cell_mask(),
          .is_at_publisher_limit = status.is_at_publisher_limit(),
          .is_at_connection_limit = status.is_at_connection_limit(),
          .has_other_regions = status.has_other_regions(),
          .protocol_version = static_cast<ProtocolVersion>(
              std::clamp<uint32_t>(status.protocol_version(),
                                   std::to_underlying(ProtocolVersion::release_0_3_1), UINT8_MAX)),
          .configuration_version = status.configuration_version(),
          .founding_digest = status.founding_digest(),
          .is_repair_pending = status.is_repair_pending(),
          .has_unreachable_segments = status.has_unreachable_segments(),
          .is_counting_segments = status.is_counting_segments(),
          .is_catalog_catching_up = status.is_catalog_catching_up(),
          .has_declared_loss = status.has_declared_loss(),
          .unrecovered_catalog_mask = status.unrecovered_catalog_mask(),
          .lacks_catalog_records = status.lacks_catalog_records(),
          .is_delayed = status.is_delayed()};
}

void to_proto(const NodeReport& report, proto::site::NodeReport* output) {
  to_proto(report.status, output->mutable_status());
  output->set_is_omitted(report.is_omitted);
  output->set_has_gateway(report.has_gateway);
  output->set_advertiser_loss_percent(report.advertiser_loss_percent);
  output->set_lag_percent(report.health.lag_percent);
  output->set_core_load_percent(report.health.core_load_percent);
  report.priority_histogram.encode(output->mutable_load_by_priority_kbps());
  for (const auto& [neighbor, sample] : report.links) {
    proto::site::LinkSample* link = output->add_links();
    link->set_neighbor(std::to_underlying(neighbor));
    link->set_is_up(sample.is_up);
    link->set_delay_us(sample.delay.count());
    link->set_min_round_trip_us(sample.min_round_trip.count());
    link->set_jitter_us(sample.jitter.count());
    link->set_loss_ratio(static_cast<float>(sample.loss_ratio));
    link->set_burst_duration_us(sample.burst_duration.count());
    link->set_burst_loss_ratio(static_cast<float>(sample.burst_loss_ratio));
    link->set_load_bps(static_cast<float>(sample.load_bps));
    link->set_sent_bps(static_cast<float>(sample.sent_bps));
    link->set_delivered_bps(static_cast<float>(sample.delivered_bps));
    link->set_demand_ratio(static_cast<float>(sample.demand_ratio));
    link->set_is_queued(sample.is_queued);
    link->set_queue_delay_us(sample.queue_delay.count());
    if (const auto entry = report.link_histograms.find(neighbor);
        entry != report.link_histograms.end()) {
      entry->second.encode(link->mutable_load_by_priority_kbps());
    }
  }
}

std::optional<NodeReport> from_proto(const proto::site::NodeReport& report) {
  NodeReport result{
      .status = from_proto(report.status()),
      .health = {clamp_percent(report.lag_percent()), clamp_percent(report.core_load_percent())},
      .priority_histogram = PriorityHistogram::decode(report.load_by_priority_kbps()),
      .is_omitted = report.is_omitted(),
      .has_gateway = report.has_gateway(),
      .advertiser_loss_percent = clamp_percent(report.advertiser_loss_percent())};
  for (const proto::site::LinkSample& link : report.links()) {
    if (link.neighbor() > max_site_count || !is_valid_measurement(link.loss_ratio()) ||
        !is_valid_measurement(link.load_bps()) || !is_valid_measurement(link.delivered_bps()) ||
        !is_valid_measurement(link.sent_bps()) || !is_valid_measurement(link.demand_ratio()) ||
        !is_valid_measurement(link.burst_loss_ratio())) {
      return std::nullopt;
    }
    if (!link.load_by_priority_kbps().empty()) {
      result.link_histograms[static_cast<SiteId>(link.neighbor())] =
          PriorityHistogram::decode(link.load_by_priority_kbps());
    }
    result.links[static_cast<SiteId>(link.neighbor())] = {
        .is_up = link.is_up(),
        .delay = Duration{link.delay_us()},
        .min_round_trip = Duration{link.min_round_trip_us()},
        .jitter = Duration{link.jitter_us()},
        .loss_ratio = link.loss_ratio(),
        .burst_duration = Duration{link.burst_duration_us()},
        .burst_loss_ratio = link.burst_loss_ratio(),
        .load_bps = link.load_bps(),
        .sent_bps = link.sent_bps() > 0 ? link.sent_bps() : link.delivered_bps(),
        .delivered_bps = link.delivered_bps(),
        .demand_ratio = link.demand_ratio(),
        .is_queued = link.is_queued(),
        .queue_delay = Duration{link.queue_delay_us()}};
  }
  return result;
}

bool has_structural_difference(NodeStatus first, NodeStatus second) {
  first.edge_load_percent = second.edge_load_percent;
  first.shed_level = second.shed_level;
  return first != second;
}

bool is_valid_measurement(double value) {
  return std::isfinite(value) && value >= 0;
}

}  // namespace zephyr
