#include "routing/site_advertiser.h"

#include <algorithm>
#include <ranges>

#include "base/overload_thresholds.h"
#include "site/capacity_share.h"

namespace zephyr {
namespace {

constexpr Duration update_interval = 50ms;

/// Bounds the rate of urgent advertisements, also when two nodes both claim to advertise the site.
constexpr Duration min_urgent_interval = 10ms;

/// While a channel delivers less than this share behind a queue, the site updates at that interval,
/// since the link loses packets until the site has measured its capacity.
constexpr double urgent_delivery_ratio = 0.85;
/// The size of each budget of advertisements. It covers one mass reroute.
constexpr int burst_count = 20;

/// Updates this far apart mean that the process was paused and the site may have dropped it.
constexpr Duration pause_threshold = 400ms;
constexpr Duration grace_period = 1s;

/// A channel with more delay than this above its minimum passes a queue.
constexpr Duration max_responsive_queue_delay = 80ms;
/// Added to a link's round trip: within that time a failure of the local host's network makes the
/// link's channel suspect, and the advertisement of a majority that is alive arrives.
constexpr Duration minority_confirmation_margin = 200ms;

/// A shorter queue ends before the clients have moved. Within this time the neighbors'
/// advertisements also show whether their other links have it too.
constexpr Duration delay_confirmation_period = 2s;
/// A stall of all links delays both directions, so a one-way queue needs no such advertisement.
constexpr Duration one_way_confirmation_period = 250ms;
/// With such a queue, one direction takes over this multiple of the other.
constexpr int one_way_delay_factor = 3;

/// Smaller changes of a node's edge load and `PriorityHistogram` are not advertised.
constexpr double node_load_threshold = 0.15;

LinkSample to_sample(const ChannelReport& report, double capacity_bps) {
  return {.is_up = report.is_up,
          .delay = std::max(report.delay, Duration{}),
          .min_round_trip = std::max(report.min_round_trip, Duration{}),
          .jitter = report.jitter,
          .loss_ratio = report.loss_ratio,
          .burst_duration = report.burst_duration,
          .burst_loss_ratio = report.burst_loss_ratio,
          .load_bps = report.load_bps,
          .sent_bps = report.sent_bps,
          .delivered_bps = report.delivered_bps,
          .demand_ratio = report.demand_bps / capacity_bps,
          .is_queued = report.is_queued};
}

bool has_capacity_drop(const Advertisement& previous, const Advertisement& next) {
  return std::ranges::any_of(next.links, [&](const auto& entry) {
    const auto link = previous.links.find(entry.first);
    return link != previous.links.end() && entry.second.capacity_bps < link->second.capacity_bps;
  });
}

/// An origination that exceeds `budget` postpones the next one by `interval` at most.
void charge_origination(TokenBucket& budget, Duration interval, TimePoint now) {
  budget.limit_debt(burst_count * interval, now);
  budget.consume_tokens(interval, now);
}

}  // namespace

SiteAdvertiser::SiteAdvertiser(const RouterConfig& config, NodeId local_node, BootId boot_id,
                               MessageSender& sender, LinkStateDatabase& database, TimePoint now)
    : config_(config),
      local_node_(local_node),
      database_(database),
      membership_(local_node, sender),
      election_(config, local_node, boot_id, membership_, database),
      local_status_{.boot_id = boot_id},
      update_time_(now),
      last_update_(now),
      grace_end_(now + grace_period) {}

void SiteAdvertiser::set_topology(const Topology& topology, TimePoint now) {
  site_node_count_ = topology.find_site(local_node_.site)->nodes.size();
  site_count_ = static_cast<int>(topology.sites.size());
  election_.set_site_count(topology.sites.size());
  std::erase_if(links_, [&](const auto& entry) {
    return topology.find_link(local_node_.site, entry.first) == nullptr;
  });
  for (const SiteSpec& site : topology.sites) {
    if (const LinkSpec* link = topology.find_link(local_node_.site, site.id)) {
      links_
          .try_emplace(site.id,
                       Link{.monitor = LinkMonitor(config_, database_.get_priority_histogram())})
          .first->second.configured_capacity_bps = link->capacity_mbps * 1e6;
    }
  }
  for (auto& [neighbor, link] : links_) {
    link.monitor.set_min_network_capacity(
        1e6 * std::ranges::min(topology.links, {}, &LinkSpec::capacity_mbps).capacity_mbps);
  }
  for (auto& [peer, channel] : channels_) {
    if (topology.find_node(peer) == nullptr) {
      handle_channel_report(peer, {}, now);
    }
  }
  schedule_update(now);
}

void SiteAdvertiser::set_local_status(NodeStatus status, TimePoint now) {
  status.boot_id = local_status_.boot_id;
  if (has_structural_difference(status, local_status_) ||
      status.shed_level != local_status_.shed_level) {
    schedule_update(now);
  } else if (std::abs(status.edge_load_percent - local_status_.edge_load_percent) <
             100 * node_load_threshold) {
    return;
  }
  local_status_ = status;
}

void SiteAdvertiser::set_local_histogram(const PriorityHistogram& histogram) {
  if (histogram.compute_distance(local_histogram_) > node_load_threshold) {
    local_histogram_ = histogram;
  }
}

void SiteAdvertiser::handle_channel_report(NodeId peer, const ChannelReport& report,
                                           TimePoint now) {
  ChannelReport& channel = channels_[peer];
  if (channel.is_up != report.is_up) {
    schedule_update(now);
    if (peer.site == local_node_.site) {
      const bool has_left =
          membership_.handle_channel_state(peer.index, report.is_up, now) && !report.is_up;
      if (has_left && has_failing_link(now)) {
        departure_confirmation_time_ = now + minority_confirmation_margin;
      }
    } else if (channel.is_suspect) {
      link_failure_time_ = now;
    }
  }
  if (peer.site == local_node_.site) {
    membership_.set_channel_suspect(peer.index, report.is_suspect);
  }
  if (const Advertisement* advertisement = database_.find_advertisement(peer.site);
      report.session_boot_id != channel.session_boot_id && report.session_boot_id &&
      advertisement != nullptr && advertisement->nodes.contains(peer.index) &&
      !is_session_of_boot(*report.session_boot_id, advertisement->nodes.at(peer.index).boot_id)) {
    outdated_stamps_[peer] = advertisement->stamp;
  }
  if (peer.site != local_node_.site && report.is_queued &&
      report.delivered_bps < urgent_delivery_ratio * report.sent_bps) {
    schedule_update(std::max(now, last_update_ + min_urgent_interval));
  }
  channel = report;
}

void SiteAdvertiser::handle_site_message(NodeIndex source, ByteSpan payload, TimePoint now) {
  if (membership_.handle_message(source, payload, now)) {
    schedule_update(now);
  }
}

DatabaseChange SiteAdvertiser::advance_time(TimePoint now) {
  if (now < update_time_) {
    return DatabaseChange::none;
  }
  update_time_ = get_next_multiple(now, update_interval);
  if (now - std::exchange(last_update_, now) > pause_threshold) {
    grace_end_ = now + grace_period;
    is_joined_ = false;
    advertiser_.reset();
    membership_.withdraw_report();
    election_.reset_timers();
    delay_confirmation_time_ = never;
  }
  delay_confirmation_time_ = is_delayed_in_site() || is_delayed_on_links()
                                 ? std::min(delay_confirmation_time_,
                                            now + (has_one_way_queue() ? one_way_confirmation_period
                                                                       : delay_confirmation_period))
                                 : never;
  // A node joins once it can carry traffic, since streams move to it as soon as it is live.
  NodeReport report = build_report();
  const bool is_in_grace = now < grace_end_ && !is_site_restarting(report);
  is_joined_ =
      is_joined_ || site_node_count_ == 1 || !is_in_grace ||
      std::ranges::all_of(report.links, [](const auto& link) { return link.second.is_up; });
  if (!is_joined_) {
    return DatabaseChange::none;
  }
  const bool was_omitted = report.is_omitted;
  membership_.publish_report(std::move(report), advertiser_.value_or(local_node_.index), now);
  gateways_ = membership_.collect_gateways();
  const std::optional<NodeIndex> previous_advertiser =
      std::exchange(advertiser_, election_.elect_advertiser(now));
  // The next report tells the site of an omission, and goes to the new advertiser.
  schedule_update(advertiser_ != previous_advertiser || election_.is_omitted() != was_omitted
                      ? now
                      : election_.get_next_wakeup(now));
  // Every node runs the monitors, so that a successor inherits their damping and capacity state.
  Advertisement next{.site = local_node_.site,
                     .stamp{.boot_id = local_status_.boot_id},
                     .links = update_links(now),
                     .configured_node_count = site_node_count_};
  const Advertisement* previous = database_.find_advertisement(local_node_.site);
  const bool is_alone = advertiser_ && is_cut_off();
  if (is_alone && !has_working_link(membership_.get_reports().at(local_node_.index))) {
    // When the network returns, the rest of the site has a newer advertisement.
    grace_end_ = now + grace_period;
  }
  if (!is_alone && advertiser_ != local_node_.index) {
    slow_node_selector_.observe_nodes(membership_.get_reports(), now);
    return DatabaseChange::none;
  }
  if (!is_alone && is_in_grace && membership_.get_reports().size() < site_node_count_) {
    return DatabaseChange::none;
  }
  next.nodes = update_nodes(collect_nodes(previous, &NodeStatus::is_slow), now);
  for (const auto& [node, node_report] : membership_.get_reports()) {
    next.priority_histogram.add_histogram(node_report.priority_histogram);
  }
  // If the cause is in this host's network, the advertisement would arrive late and replace that of
  // the majority.
  if (is_alone || is_unconfirmed_minority(now) || now < departure_confirmation_time_) {
    return database_.store_provisional_advertisement(std::move(next));
  }
  if (const TimePoint due_time = get_origination_time(previous, next); now < due_time) {
    update_time_ = std::min(update_time_, due_time);
    return DatabaseChange::none;
  }
  record_origination(previous, next, now);
  return database_.originate_advertisement(std::move(next), now);
}

std::optional<NodeIndex> SiteAdvertiser::find_advertiser() const {
  const Advertisement* current = database_.find_advertisement(local_node_.site);
  if (!advertiser_ || current == nullptr) {
    return std::nullopt;
  }
  const auto status = current->nodes.find(*advertiser_);
  return status != current->nodes.end() && status->second.boot_id == current->stamp.boot_id
             ? advertiser_
             : std::nullopt;
}

std::optional<Duration> SiteAdvertiser::find_responsive_round_trip() const {
  std::optional<Duration> round_trip;
  for (const auto& [peer, channel] : channels_) {
    if (peer.site != local_node_.site && channel.is_up && !channel.is_suspect &&
        channel.delay < channel.min_round_trip / 2 + max_responsive_queue_delay) {
      round_trip = std::min(round_trip.value_or(Duration::max()), channel.min_round_trip);
    }
  }
  return round_trip;
}

bool SiteAdvertiser::has_remote_gateway() const {
  return std::ranges::any_of(membership_.get_reports(), [&](const auto& entry) {
    return entry.first != local_node_.index && has_working_link(entry.second);
  });
}

bool SiteAdvertiser::has_faster_gateway(SiteId neighbor) const {
  const auto gateways = gateways_.find(neighbor);
  const auto report = membership_.get_reports().find(local_node_.index);
  return gateways != gateways_.end() && !gateways->second[local_node_.index] &&
         report != membership_.get_reports().end() && report->second.links.contains(neighbor) &&
         report->second.links.at(neighbor).is_up;
}

bool SiteAdvertiser::can_reach_gateway() const {
  return has_remote_gateway() ||
         std::ranges::any_of(membership_.get_reports(), [&](const auto& entry) {
           return entry.first != local_node_.index && entry.first == advertiser_ &&
                  entry.second.has_gateway;
         });
}

bool SiteAdvertiser::is_cut_off() const {
  return !links_.empty() && 2 * membership_.get_reports().size() <= site_node_count_ &&
         !can_reach_gateway() && std::ranges::none_of(channels_, [&](const auto& entry) {
           return entry.first.site != local_node_.site && entry.second.is_up &&
                  !entry.second.is_suspect;
         });
}

bool SiteAdvertiser::has_failing_link(TimePoint now) const {
  return now < link_failure_time_ + minority_confirmation_margin ||
         std::ranges::any_of(
             channels_,
             [&](const auto& entry) {
               return entry.first.site != local_node_.site && entry.second.is_suspect;
             });
}

bool SiteAdvertiser::is_unconfirmed_minority(TimePoint now) const {
  const std::optional<TimePoint> loss_time = membership_.find_majority_loss_time(now);
  if (!loss_time) {
    return false;
  }
  const std::optional<Duration> round_trip = find_responsive_round_trip();
  return !round_trip || now < *loss_time + *round_trip + minority_confirmation_margin;
}

bool SiteAdvertiser::is_delayed_in_site() const {
  const auto channel = channels_.find({local_node_.site, advertiser_.value_or(local_node_.index)});
  const bool has_queue =
      channel != channels_.end() && channel->second.round_trip > max_gateway_excess_delay;
  // The clients of a busy node would take its lag to the next one.
  const bool has_slow_host =
      local_health_.has_recent_lag &&
      local_health_.lag_percent >= SlowNodeSelector::min_lag_percent &&
      local_health_.core_load_percent < 100 * overload::recovered_utilization;
  return (has_queue || has_slow_host) &&
         collect_nodes(database_.find_advertisement(local_node_.site),
                       &NodeStatus::is_slow)[local_node_.index];
}

bool SiteAdvertiser::is_delayed_on_links() const {
  const auto has_timely_link = [&](SiteId site) {
    return has_link_within_delay(database_.get_advertisements(), site, config_.max_path_delay);
  };
  // A queue becomes part of a channel's base delay after some minutes.
  return !has_timely_link(local_node_.site) &&
         std::ranges::any_of(channels_, [&](const auto& entry) {
           const auto& [peer, channel] = entry;
           return channel.is_up &&
                  (is_delayed() || channel.queue_delay > max_responsive_queue_delay) &&
                  has_timely_link(peer.site);
         });
}

bool SiteAdvertiser::has_one_way_queue() const {
  SiteSet neighbors;
  for (const auto& [peer, channel] : channels_) {
    const auto [shorter, longer] = std::minmax({channel.delay, channel.round_trip - channel.delay});
    if (channel.is_up && peer.site != local_node_.site && longer > config_.max_path_delay &&
        longer > one_way_delay_factor * shorter) {
      neighbors.insert(peer.site);
    }
  }
  // The queue on a single link may be the neighbor's.
  return neighbors.size() > 1;
}

bool SiteAdvertiser::has_outdated_advertisement(NodeId peer) const {
  const auto stamp = outdated_stamps_.find(peer);
  return stamp != outdated_stamps_.end() &&
         database_.find_advertisement(peer.site)->stamp == stamp->second &&
         find_advertised_link(database_.get_advertisements(), local_node_.site, peer.site) ==
             nullptr;
}

bool SiteAdvertiser::is_local_boot_listed(const Advertisement* advertisement) const {
  const auto is_local_boot = [&](const NodeStatus& status) {
    return status.boot_id == local_status_.boot_id;
  };
  return collect_nodes(advertisement, is_local_boot).any();
}

bool SiteAdvertiser::is_site_restarting(const NodeReport& report) const {
  const Advertisement* previous = database_.find_advertisement(local_node_.site);
  if (previous == nullptr || !has_working_link(report) || is_local_boot_listed(previous)) {
    return false;
  }
  SiteSet connected_sites;
  for (const WorkingLink& link : collect_working_links(database_.get_advertisements())) {
    if (link.first != local_node_.site && link.second != local_node_.site) {
      connected_sites |= {link.first, link.second};
    }
  }
  return std::ranges::all_of(report.links, [&](const auto& entry) {
    const auto& [neighbor, sample] = entry;
    // The advertisement of a neighbor that is dead itself proves nothing.
    if (!sample.is_up && !connected_sites.contains(neighbor)) {
      return true;
    }
    const Advertisement* advertisement = database_.find_advertisement(neighbor);
    if (advertisement == nullptr || !advertisement->links.contains(local_node_.site)) {
      return false;
    }
    const AdvertisedLink& link = advertisement->links.at(local_node_.site);
    return !link.is_up || link.is_withheld;
  });
}

TimePoint SiteAdvertiser::get_origination_time(const Advertisement* previous,
                                               const Advertisement& next) const {
  if (!last_origination_) {
    return TimePoint::min();
  }
  const TimePoint urgent_time = *last_origination_ + min_urgent_interval;
  if (previous->stamp.boot_id != local_status_.boot_id ||
      has_liveness_difference(*previous, next)) {
    return urgent_time;
  }
  const bool is_changed = previous->links != next.links || previous->nodes != next.nodes ||
                          previous->priority_histogram != next.priority_histogram;
  TimePoint time =
      *last_origination_ + (is_changed ? site_count_ * config_.routine_interval_per_site
                                       : config_.advertisement_refresh_interval);
  const auto allow_change = [&](TimePoint earliest_time, TimePoint budget_time) {
    time = std::min(time, std::max(earliest_time, budget_time));
  };
  const TimePoint significant_time = *last_origination_ + config_.advertisement_interval;
  if (is_significant_load_change(*previous, next)) {
    allow_change(has_capacity_drop(*previous, next) ? urgent_time : significant_time,
                 load_budget_.get_ready_time(burst_count * get_load_interval()));
  }
  // Costs leave half of their budget to failures.
  if (is_significant_cost_change(*previous, next)) {
    allow_change(significant_time,
                 cost_budget_.get_ready_time(burst_count / 2 * get_cost_interval()));
  }
  if (has_membership_difference(*previous, next)) {
    allow_change(urgent_time, status_budget_.get_ready_time(burst_count * get_cost_interval()));
  }
  if (has_link_state_difference(*previous, next)) {
    // A flapping link leaves a quarter of the budget to the failures of others.
    const int token_count =
        is_single_link_flap(*previous, next) ? burst_count * 3 / 4 : burst_count;
    allow_change(urgent_time, cost_budget_.get_ready_time(token_count * get_cost_interval()));
  }
  return time;
}

void SiteAdvertiser::record_origination(const Advertisement* previous, const Advertisement& next,
                                        TimePoint now) {
  last_origination_ = now;
  charge_origination(load_budget_, get_load_interval(), now);
  if (previous != nullptr && has_membership_difference(*previous, next) &&
      !has_liveness_difference(*previous, next)) {
    charge_origination(status_budget_, get_cost_interval(), now);
  }
  // A load-triggered advertisement consumes no `cost_budget_` tokens.
  if (previous != nullptr && (has_link_state_difference(*previous, next) ||
                              (is_significant_cost_change(*previous, next) &&
                               !is_significant_load_change(*previous, next)))) {
    charge_origination(cost_budget_, get_cost_interval(), now);
  }
}

std::optional<double> SiteAdvertiser::find_degraded_capacity_bps(SiteId neighbor) const {
  const Advertisement* const advertisement = database_.find_advertisement(local_node_.site);
  const auto link = links_.find(neighbor);
  if (advertisement == nullptr || link == links_.end() ||
      !advertisement->links.contains(neighbor)) {
    return std::nullopt;
  }
  const float capacity_bps = advertisement->links.at(neighbor).capacity_bps;
  return capacity_bps > 0 && capacity_bps < static_cast<float>(link->second.configured_capacity_bps)
             ? std::optional<double>(capacity_bps)
             : std::nullopt;
}

double SiteAdvertiser::get_channel_capacity_bps(NodeId peer) const {
  const auto link = links_.find(peer.site);
  if (link == links_.end()) {
    return 0;
  }
  const double configured_bps = link->second.configured_capacity_bps;
  const double capacity_bps = find_degraded_capacity_bps(peer.site).value_or(configured_bps);
  CapacityShare node_share;
  for (const auto& [node, report] : membership_.get_reports()) {
    if (const auto sample = report.links.find(peer.site); sample != report.links.end()) {
      node_share.add_demand(sample->second.demand_ratio * configured_bps,
                            node == local_node_.index);
    }
  }
  CapacityShare channel_share;
  for (const auto& [node, channel] : list_channels(peer.site)) {
    if (channel.is_up || node == peer) {
      channel_share.add_demand(channel.demand_bps, node == peer);
    }
  }
  return channel_share.compute_share_bps(node_share.compute_share_bps(capacity_bps));
}

void SiteAdvertiser::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("site_live_nodes", "Nodes of this site from which this node holds a report.",
                 membership_.get_reports().size());
  sink.add_gauge(
      "site_slow_nodes", "Live nodes of this site that lag too much to own streams.",
      collect_nodes(database_.find_advertisement(local_node_.site), &NodeStatus::is_slow).count());
  sink.add_gauge("core_lag_ratio", "Recent share of time in which datagrams waited over 30 ms.",
                 local_health_.lag_percent / 100.0);
  uint64_t reduction_count = 0;
  for (const auto& [neighbor, link] : links_) {
    reduction_count += link.monitor.get_capacity_reduction_count();
  }
  sink.add_counter("routing_capacity_reductions_total",
                   "Detections of a link's capacity below its pacing rate.", reduction_count);
  sink.add_counter("site_invalid_messages_total", "Malformed node reports.",
                   membership_.get_invalid_message_count());
}

NodeReport SiteAdvertiser::build_report() const {
  NodeReport report{
      .status = local_status_,
      .health = local_health_,
      .priority_histogram = local_histogram_,
      .is_omitted = election_.is_omitted(),
      .advertiser_loss_percent = get_loss_percent(advertiser_.value_or(local_node_.index))};
  std::vector<LinkSample> samples;
  bool has_failed_channel = false;
  for (const auto& [neighbor, link] : links_) {
    samples.clear();
    for (const auto& [peer, channel] : list_channels(neighbor)) {
      LinkSample& sample = samples.emplace_back(to_sample(channel, link.configured_capacity_bps));
      // A node that its site's advertisement omits may not reach the nodes that it names.
      const bool is_listed = database_.is_listed(peer) && !has_outdated_advertisement(peer);
      sample.is_up &= is_listed;
      has_failed_channel |= is_listed && !channel.is_up;
    }
    report.links[neighbor] = combine_samples(samples);
  }
  report.has_gateway = !has_working_link(report) && has_remote_gateway();
  // Every packet of this node passes a gateway, which can serve new clients more directly.
  if (has_failed_channel && !has_working_link(report) && can_reach_gateway()) {
    report.status.is_accepting_clients = false;
  }
  report.status.is_accepting_clients &= !is_delayed();
  return report;
}

uint8_t SiteAdvertiser::get_loss_percent(NodeIndex node) const {
  const auto channel = channels_.find({local_node_.site, node});
  return channel != channels_.end() && channel->second.loss_ratio > in_site_lossy_ratio
             ? static_cast<uint8_t>(100 * std::min(channel->second.loss_ratio, 1.0))
             : 0;
}

std::map<NodeIndex, NodeStatus> SiteAdvertiser::update_nodes(const NodeSet& advertised_slow_nodes,
                                                             TimePoint now) {
  std::map<NodeIndex, uint8_t> path_loss_percents;
  std::optional<NodeIndex> delayed_node;
  size_t queued_path_count = 0;
  uint8_t max_loss_percent = 0;
  for (const auto& [node, report] : membership_.get_reports()) {
    if (node != local_node_.index) {
      const ChannelReport& channel = channels_.at({local_node_.site, node});
      path_loss_percents[node] = std::max(get_loss_percent(node), report.advertiser_loss_percent);
      max_loss_percent = std::max(max_loss_percent, path_loss_percents[node]);
      queued_path_count += channel.queue_delay > max_gateway_excess_delay ? 1 : 0;
      if (membership_.get_reports().size() == 2 && channel.round_trip > max_gateway_excess_delay) {
        delayed_node = node;
      }
    }
  }
  // If most paths have a queue, it is this node's, and so is the loss that one of them shows first.
  if (2 * queued_path_count > path_loss_percents.size()) {
    std::ranges::fill(path_loss_percents | std::views::values, max_loss_percent);
  }
  const NodeSet slow_nodes = slow_node_selector_.select_slow_nodes(
      membership_.get_reports(), advertised_slow_nodes, now, path_loss_percents, delayed_node);
  std::map<NodeIndex, NodeStatus> nodes;
  for (const auto& [node, report] : membership_.get_reports()) {
    nodes.emplace_hint(nodes.end(), node, report.status)->second.is_slow = slow_nodes[node];
  }
  return nodes;
}

std::map<SiteId, AdvertisedLink> SiteAdvertiser::update_links(TimePoint now) {
  std::map<SiteId, AdvertisedLink> advertised_links;
  std::vector<LinkSample> samples;
  for (auto& [neighbor, link] : links_) {
    samples.clear();
    for (const auto& [node, report] : membership_.get_reports()) {
      if (const auto sample = report.links.find(neighbor); sample != report.links.end()) {
        samples.push_back(sample->second);
      }
    }
    advertised_links[neighbor] =
        link.monitor.update_link(combine_samples(samples), link.configured_capacity_bps, now);
  }
  return advertised_links;
}

}  // namespace zephyr
