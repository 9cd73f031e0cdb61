#include "forwarding/lane_coordinator.h"

#include <bit>
#include <bitset>
#include <cmath>

#include "link/asymmetry_estimator.h"
#include "site/capacity_share.h"

namespace zephyr {
namespace {

/// A channel asks for the pacing rate that sends its backlog in this time.
constexpr Duration backlog_drain_time = 100ms;

/// Overdue acknowledgements from several sites or local nodes at once point to an overloaded host
/// or network, to which probes at the full rate would add.
constexpr int max_probe_backoff = 6;
/// A common stall needs this many overdue channels beside those of one site, and this fraction of
/// all channels to other sites. Random loss of reports rarely causes as many.
constexpr size_t min_stalled_channel_count = 2;
constexpr size_t stalled_channel_divisor = 8;

/// An active channel renews its peak sooner. That of a standby channel has missed the last stall.
constexpr Duration max_queue_peak_age = 250ms;
/// Between two channels' peaks of one stall, whose start each misses by up to its report interval.
constexpr int max_peak_ratio = 3;
/// A queue that delivers under this share overflows. However short it is, its datagrams then take
/// at least the second time, with their retransmissions.
constexpr double max_host_overflow_delivery_ratio = 0.85;
constexpr Duration overflow_wait = 100ms;
constexpr Duration dormancy_delay = 3s;

/// The lanes to a neighbor are halved when the remaining ones would be filled to this share.
constexpr double lane_release_ratio = 0.7;

double get_demand_bps(const ChannelMeasurements& measurements) {
  return measurements.sent_bps + measurements.capacity_bps * to_seconds(measurements.queue_delay) /
                                     to_seconds(backlog_drain_time);
}

double get_load_bps(const ChannelMeasurements& measurements) {
  return measurements.offered_bps + measurements.repair_bps + measurements.report_bps;
}

DelayPeak estimate_queue_wait(const ChannelMeasurements& measurements) {
  const DeliveryMeter::Rates& rates = measurements.delivery;
  const bool overflows =
      rates.is_queued && rates.delivered_bps < max_host_overflow_delivery_ratio * rates.sent_bps;
  return {std::max(measurements.queue_peak.delay, overflows ? overflow_wait : 0us),
          measurements.queue_peak.end_time};
}

bool is_link_idle(const Router& router, SiteId neighbor) {
  constexpr double max_idle_utilization = 0.1;
  const NetworkGraph& graph = router.get_routes().get_graph();
  const GraphEdge* const edge = graph.find_edge(graph.get_local_site(), neighbor);
  return edge != nullptr && edge->get_utilization() < max_idle_utilization;
}

/// A power of two, so that a change moves no more streams than necessary.
uint8_t count_lanes(double load_bps, const ShardConfig& config) {
  const double count = std::min<double>(load_bps / config.max_lane_bps,
                                        std::min(config.shard_count, max_lane_count));
  return std::bit_ceil(static_cast<uint8_t>(std::ceil(count)));
}

}  // namespace

const LaneReport* LaneCoordinator::Neighbor::find_first_report() const {
  return lanes.empty() ? nullptr : &lanes.begin()->second.report;
}

void LaneCoordinator::handle_status_change(const LaneStatusChange& change, TimePoint now) {
  context_.neighbors.apply_change(change);
  Neighbor& neighbor = neighbors_[change.lane.neighbor];
  neighbor.has_new_status = true;
  has_new_conditions_ = true;
  if (!change.status.is_open) {
    neighbor.lanes.erase(change.lane.index);
    review_neighbor(change.lane.neighbor, neighbor, now);
    if (neighbor.lanes.empty()) {
      neighbors_.erase(change.lane.neighbor);
    }
  }
}

void LaneCoordinator::handle_report(const LaneReport& report, TimePoint now) {
  Neighbor& neighbor = neighbors_[report.lane.neighbor];
  LaneReport& stored = neighbor.lanes[report.lane.index].report;
  has_new_conditions_ |= report.is_probing != stored.is_probing ||
                         report.known_base_delay != stored.known_base_delay ||
                         report.asymmetry != stored.asymmetry;
  stored = report;
  if (neighbor.has_new_status || &stored == neighbor.find_first_report()) {
    review_neighbor(report.lane.neighbor, neighbor, now);
  }
}

void LaneCoordinator::review_neighbor(NodeId node, Neighbor& neighbor, TimePoint now) {
  const uint8_t min_lane_count = compute_min_lane_count(node, neighbor);
  const ChannelReport report = combine_reports(
      node, neighbor, std::max(neighbor.settings.active_lane_count, min_lane_count));
  // Of an in-site channel the router needs only the state, and a high loss or delay.
  const bool was_lossy = std::exchange(neighbor.is_lossy, report.loss_ratio > in_site_lossy_ratio);
  const bool was_delayed =
      std::exchange(neighbor.is_delayed,
                    std::max(report.round_trip, report.queue_delay) > max_gateway_excess_delay);
  if (std::exchange(neighbor.has_new_status, false) || node.site != context_.local_node.site ||
      was_lossy || neighbor.is_lossy || was_delayed || neighbor.is_delayed) {
    router_.handle_channel_report(node, report, now);
  }
  update_queue_bypass(node, neighbor);
  neighbor.settings.neighbor = node;
  NeighborSettings settings = neighbor.settings;
  // During a `LossBypass`, the other channels may not have noticed a loss of the whole link yet.
  settings.has_queue =
      neighbor.queue_bypass.is_active() ||
      (context_.config.forwarding.enable_local_repair &&
       (settings.has_queue || !context_.neighbors.get_status({node}).is_lossy) &&
       (router_.has_faster_gateway(node.site) || has_less_lossy_sibling(node, report.loss_ratio)));
  update_lane_counts(settings, report, min_lane_count);
  if (std::exchange(neighbor.settings, settings) != settings) {
    context_.neighbors.apply_settings(settings);
    context_.outbox.post_to_all_shards(settings);
    context_.outbox.post_to_storage(settings, Urgency::deferred);
  }
  divide_capacity(node, neighbor);
}

uint8_t LaneCoordinator::compute_min_lane_count(NodeId node, const Neighbor& neighbor) const {
  for (const auto& [index, lane] : neighbor.lanes) {
    // When a whole link fails, its idle lanes are suspect before its active ones are down.
    const ChannelState state = context_.neighbors.get_status({node, index}).state;
    if (state == ChannelState::up ||
        (state == ChannelState::suspect && index < neighbor.settings.active_lane_count)) {
      return std::bit_ceil(static_cast<uint8_t>(index + 1));
    }
  }
  return 1;
}

ChannelReport LaneCoordinator::combine_reports(NodeId node, const Neighbor& neighbor,
                                               uint8_t active_lane_count) const {
  ChannelReport report;
  ChannelState best_state = ChannelState::down;
  double lost_bps = 0;
  double queued_bps = 0;
  double queued_bits = 0;
  for (const auto& [index, lane] : neighbor.lanes) {
    const ChannelMeasurements& measurements = lane.report.measurements;
    // An idle lane notices a failure late.
    const ChannelState state = index < active_lane_count
                                   ? context_.neighbors.get_status({node, index}).state
                                   : ChannelState::down;
    if (index == 0 || state > best_state) {
      best_state = state;
      report.delay = measurements.delay;
      report.min_round_trip = 2 * measurements.base_delay;
      report.round_trip = measurements.round_trip_time;
      report.queue_delay = lane.report.queue_sample.delay;
      report.base_round_trip = 2 * lane.report.known_base_delay.value_or(0us);
      report.jitter = measurements.jitter;
      report.incoming_loss_ratio = measurements.incoming_loss_ratio;
      report.loss_ratio = measurements.loss_ratio;
    }
    if (index == 0) {
      report.session_boot_id = lane.report.session_boot_id;
    }
    const double load_bps = get_load_bps(measurements);
    report.burst_duration = std::max(report.burst_duration, measurements.burst_duration);
    report.burst_loss_ratio = std::max(report.burst_loss_ratio, measurements.burst_loss_ratio);
    report.load_bps += load_bps;
    report.demand_bps += get_demand_bps(measurements);
    report.has_replay_backlog |= measurements.has_replay_backlog;
    lost_bps += load_bps * measurements.loss_ratio;
    report.sent_bps += measurements.delivery.sent_bps;
    report.delivered_bps += measurements.delivery.delivered_bps;
    queued_bps += measurements.delivery.is_queued ? measurements.delivery.sent_bps : 0;
    queued_bits += measurements.delivery.sent_bps * to_seconds(measurements.delivery.queue_delay);
  }
  report.is_up = best_state != ChannelState::down;
  report.is_suspect = best_state == ChannelState::suspect;
  if (report.load_bps > 0) {
    report.loss_ratio = lost_bps / report.load_bps;
  }
  // The channels' estimates of the overflow at a bottleneck differ, but no other channel avoids it.
  if (report.loss_ratio > max_tolerated_loss_ratio &&
      router_.find_degraded_capacity_bps(node.site)) {
    report.loss_ratio = max_tolerated_loss_ratio;
  }
  report.is_queued = queued_bps > report.sent_bps / 2;
  report.send_queue_delay = from_seconds(report.is_queued ? queued_bits / report.sent_bps : 0);
  return report;
}

void LaneCoordinator::update_queue_bypass(NodeId node, Neighbor& neighbor) {
  const LaneReport* const report = neighbor.find_first_report();
  const bool was_active = neighbor.queue_bypass.is_active();
  if (report == nullptr || !context_.config.forwarding.enable_local_repair) {
    neighbor.queue_bypass = {};
    return;
  }
  if (!was_active && !QueueBypass::is_long_queue(report->queue_sample)) {
    return;
  }
  absl::InlinedVector<QueueSample, 16> sibling_samples;
  for (const auto& [sibling_node, sibling] : list_neighbors(node.site)) {
    const LaneReport* const sibling_report = sibling.find_first_report();
    if (sibling_node != node && sibling_report != nullptr &&
        context_.neighbors.get_status(sibling_report->lane).state == ChannelState::up) {
      sibling_samples.push_back(sibling_report->queue_sample);
    }
  }
  neighbor.queue_bypass.update_queue(report->queue_sample, sibling_samples);
  queue_bypass_count_ += neighbor.queue_bypass.is_active() && !was_active ? 1 : 0;
}

bool LaneCoordinator::has_less_lossy_sibling(NodeId node, double loss_ratio) const {
  return node.site != context_.local_node.site && loss_ratio > max_tolerated_loss_ratio &&
         std::ranges::any_of(list_neighbors(node.site), [&](const auto& entry) {
           const LaneReport* const report = entry.second.find_first_report();
           return entry.first != node && report != nullptr &&
                  context_.neighbors.is_working(entry.first) &&
                  router_.get_routes().is_node_live(entry.first) &&
                  has_excess_loss(loss_ratio, report->measurements.loss_ratio);
         });
}

void LaneCoordinator::update_lane_counts(NeighborSettings& settings, const ChannelReport& report,
                                         uint8_t min_lane_count) const {
  const ShardConfig& config = context_.config.shards;
  if (!report.is_up || config.shard_count == 1) {
    settings.active_lane_count = settings.open_lane_count = min_lane_count;
    return;
  }
  const double load_bps = std::max(report.load_bps, report.demand_bps);
  settings.active_lane_count = std::clamp(settings.active_lane_count, count_lanes(load_bps, config),
                                          count_lanes(load_bps / lane_release_ratio, config));
  settings.active_lane_count = std::max(settings.active_lane_count, min_lane_count);
  settings.open_lane_count = settings.active_lane_count;
  // A failure can move the load of the busiest link here in less time than a handshake takes.
  const RouteSnapshot& routes = router_.get_routes();
  const SiteId site = settings.neighbor.site;
  const SiteId local_site = context_.local_node.site;
  if (site != local_site && routes.get_max_link_load_bps() > config.max_lane_bps &&
      routes.is_monitored(settings.neighbor)) {
    const size_t pair_count =
        std::max(routes.get_live_nodes(site).size(), routes.get_live_nodes(local_site).size());
    const double link_bps =
        std::min(routes.get_max_link_load_bps(), get_path_capacity_bps(routes, site));
    settings.open_lane_count =
        std::max(settings.open_lane_count,
                 count_lanes(link_bps / static_cast<double>(std::max(pair_count, 1UZ)), config));
  }
}

void LaneCoordinator::divide_capacity(NodeId node, Neighbor& neighbor) {
  const bool is_in_site = node.site == context_.local_node.site;
  const ShareLimits limits = is_in_site ? ShareLimits{in_site_capacity_bps, in_site_capacity_bps}
                                        : router_.get_channel_limits(node);
  const std::optional<double> degraded_link_bps =
      is_in_site ? std::nullopt : router_.find_degraded_capacity_bps(node.site);
  // An idle link is probed like one that sheds: no load raises its estimate, and padding harms
  // none.
  const bool is_link_shedding = degraded_link_bps && (router_.is_link_shedding(node.site) ||
                                                      is_link_idle(router_, node.site));
  for (auto& [own_index, own_lane] : neighbor.lanes) {
    CapacityShare share;
    for (const auto& [index, lane] : neighbor.lanes) {
      if (index < neighbor.settings.active_lane_count || index == own_index) {
        share.add_demand(get_demand_bps(lane.report.measurements), index == own_index);
      }
    }
    const ShareLimits lane_limits =
        neighbor.lanes.size() == 1 ? limits : share.divide_limits(limits);
    const LaneCapacity capacity{
        {node, own_index}, lane_limits, degraded_link_bps, is_link_shedding};
    if (std::exchange(own_lane.capacity, capacity) != capacity) {
      context_.outbox.post_to_lane(capacity.lane, capacity, Urgency::deferred);
    }
  }
}

void LaneCoordinator::advance_time(TimePoint now) {
  const bool is_dormant = now - last_traffic_time_ > dormancy_delay;
  if (!std::exchange(has_new_conditions_, false) && is_dormant == conditions_.is_dormant) {
    return;
  }
  NodeConditions conditions{.is_dormant = is_dormant,
                            .has_common_stall = has_common_stall(),
                            .has_host_queue = has_host_queue_};
  SiteSet probed_sites;
  std::bitset<max_nodes_per_site> probed_local_nodes;
  for (const auto& [node, neighbor] : neighbors_) {
    for (const auto& [index, lane] : neighbor.lanes) {
      if (lane.report.is_probing && node.site == context_.local_node.site) {
        probed_local_nodes.set(node.index);
      } else if (lane.report.is_probing) {
        probed_sites.insert(node.site);
      }
      // Channels that open on demand would pass an outdated value on to each other indefinitely.
      if (const std::optional<Duration> delay = lane.report.known_base_delay;
          delay && index == 0 && node.site != context_.local_node.site &&
          router_.get_routes().is_monitored(node)) {
        Duration& lowest_delay =
            conditions.base_delays.try_emplace(node.site, *delay).first->second;
        lowest_delay = std::min(lowest_delay, *delay);
        Duration& asymmetry = conditions.asymmetries[node.site];
        asymmetry = select_larger_magnitude(asymmetry, lane.report.asymmetry);
      }
    }
  }
  const auto probed_count = static_cast<int>(probed_sites.size() + probed_local_nodes.count());
  conditions.probe_backoff = std::clamp(2 * probed_count - 1, 1, max_probe_backoff);
  if (conditions != conditions_) {
    conditions_ = std::move(conditions);
    context_.outbox.post_to_all_shards(conditions_);
  }
}

bool LaneCoordinator::has_common_stall() const {
  std::optional<SiteId> site;
  size_t site_overdue_count = 0;
  size_t max_site_overdue_count = 0;
  size_t overdue_count = 0;
  size_t channel_count = 0;
  for (const auto& [node, neighbor] : neighbors_) {
    const LaneReport* const report = neighbor.find_first_report();
    if (node.site == context_.local_node.site || report == nullptr) {
      continue;
    }
    ++channel_count;
    if (report->is_probing ||
        context_.neighbors.get_status(report->lane).state == ChannelState::suspect) {
      site_overdue_count = std::exchange(site, node.site) == node.site ? site_overdue_count + 1 : 1;
      max_site_overdue_count = std::max(max_site_overdue_count, site_overdue_count);
      ++overdue_count;
    }
  }
  return overdue_count - max_site_overdue_count >=
         std::max(min_stalled_channel_count, channel_count / stalled_channel_divisor);
}

DelayPeak LaneCoordinator::estimate_host_queue(TimePoint now) const {
  using Peaks = absl::InlinedVector<DelayPeak, max_nodes_per_site>;
  Peaks site_peaks;
  Peaks link_peaks;
  for (const auto& [node, neighbor] : neighbors_) {
    const LaneReport* const report = neighbor.find_first_report();
    if (report != nullptr && now < report->measurements.queue_peak.end_time + max_queue_peak_age &&
        context_.neighbors.get_status(report->lane).state != ChannelState::down) {
      (node.site == context_.local_node.site ? site_peaks : link_peaks)
          .push_back(estimate_queue_wait(report->measurements));
    }
  }
  std::ranges::sort(site_peaks);
  std::ranges::sort(link_peaks);
  // A queue may be that of other nodes, unless all of several have it, or most links do too.
  const Duration confirmed_delay =
      std::max(site_peaks.size() > 1 ? site_peaks.front().delay : 0us,
               link_peaks.empty() ? 0us : link_peaks[(link_peaks.size() - 1) / 2].delay);
  // A channel with little traffic misses a stall, so the largest such peak counts.
  const auto excess =
      std::ranges::upper_bound(site_peaks, max_peak_ratio * confirmed_delay, {}, &DelayPeak::delay);
  return excess == site_peaks.begin() ? DelayPeak{} : *std::prev(excess);
}

void LaneCoordinator::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("forwarding_queue_bypasses_total",
                   "Times that a channel was bypassed because only it had a long queue.",
                   queue_bypass_count_);
}

}  // namespace zephyr
