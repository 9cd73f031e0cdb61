#include "routing/site_advertiser.h"

#include <algorithm>
#include <ranges>

namespace zephyr {
namespace {

constexpr Duration update_interval = 50ms;

/// While a channel delivers less than this share behind a queue, the site updates at
/// `OriginationSchedule::min_urgent_interval`, since the link loses packets until the site has
/// measured its capacity.
constexpr double urgent_delivery_ratio = 0.85;

/// Updates this far apart mean that the process was paused and the site may have dropped it.
constexpr Duration pause_threshold = 400ms;
constexpr Duration grace_period = 1s;

/// A link failure at other nodes confirms a local suspicion for this long. Afterwards it is a
/// partial failure, in which one false suspicion of a gateway must not take the link down.
constexpr Duration link_failure_confirmation_window = 2s;

/// Each change of that status moves the directory entries whose root the node is.
constexpr Duration delayed_status_hold_time = 10s;

/// Smaller changes of a node's edge load and `PriorityHistogram` are not advertised.
constexpr double node_load_threshold = 0.15;
/// Above this utilization of a link, the nodes report its `PriorityHistogram`.
constexpr double histogram_report_utilization = 0.7;

}  // namespace

SiteAdvertiser::SiteAdvertiser(const RouterConfig& config, NodeId local_node, BootId boot_id,
                               MessageSender& sender, LinkStateDatabase& database,
                               const NetworkGraph& graph, TimePoint now)
    : config_(config),
      local_node_(local_node),
      database_(database),
      channels_(local_node.site, database),
      path_assessor_(graph),
      membership_(local_node, sender),
      election_(config, local_node, boot_id, membership_, database),
      schedule_(config),
      local_status_{.boot_id = boot_id},
      update_time_(now),
      last_update_(now),
      grace_end_(now + grace_period) {}

void SiteAdvertiser::set_topology(const Topology& topology, TimePoint now) {
  site_node_count_ = topology.find_site(local_node_.site)->nodes.size();
  schedule_.set_site_count(topology.sites.size());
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
  for (const NodeId peer : channels_.get_channels() | std::views::keys) {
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

void SiteAdvertiser::set_local_health(NodeHealth health) {
  schedule_.set_shortage(health.shortage);
  if (is_lagging(std::exchange(local_health_, health)) != is_lagging(health)) {
    schedule_update(last_update_);
  }
}

void SiteAdvertiser::set_local_histogram(const PriorityHistogram& histogram) {
  if (histogram.compute_distance(local_histogram_) > node_load_threshold) {
    local_histogram_ = histogram;
  }
}

void SiteAdvertiser::handle_channel_report(NodeId peer, ChannelReport report, TimePoint now) {
  // The host's queue says nothing about a link's capacity, and would lower that of all its links.
  report.is_queued &= !local_health_.has_host_queue;
  if (channels_.store_report(peer, report, now)) {
    schedule_update(now);
    if (peer.site == local_node_.site &&
        membership_.handle_channel_state(peer.index, report.is_up, now) && !report.is_up &&
        channels_.has_failing_link(now)) {
      ambiguous_departure_time_ = now;
    }
  }
  if (peer.site == local_node_.site) {
    membership_.set_channel_suspect(peer.index, report.is_suspect);
  } else if (report.has_replay_backlog ||
             (report.is_queued && report.delivered_bps < urgent_delivery_ratio * report.sent_bps)) {
    // The shares of the link's other senders depend on this report.
    schedule_update(std::max(now, last_update_ + OriginationSchedule::min_urgent_interval));
  }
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
  schedule_.record_network_count(database_.get_installed_count(), now);
  if (const Advertisement* flooded = database_.find_flooded_advertisement(local_node_.site)) {
    schedule_.record_advertisement(*flooded, now);
  }
  if (now - std::exchange(last_update_, now) > pause_threshold) {
    grace_end_ = now + grace_period;
    is_joined_ = false;
    advertiser_.reset();
    membership_.withdraw_report();
    election_.reset_timers();
    capabilities_ = {};
  }
  traffic_meter_.advance_time(now);
  // A node joins once it can carry traffic, since streams move to it as soon as it is live.
  NodeReport report = build_report();
  confirm_link_failures(report, now);
  const bool is_in_grace = now < grace_end_ && !is_site_restarting(report);
  is_joined_ =
      is_joined_ || site_node_count_ == 1 || !is_in_grace ||
      std::ranges::all_of(report.links, [](const auto& link) { return link.second.is_up; });
  if (!is_joined_) {
    return DatabaseChange::none;
  }
  membership_.publish_report(std::move(report), advertiser_.value_or(local_node_.index), now);
  gateways_ = membership_.collect_gateways();
  const std::optional<NodeIndex> previous_advertiser =
      std::exchange(advertiser_, election_.elect_advertiser(now));
  const NodeObservations observations = collect_observations(now);
  capabilities_.apply_assessment(assess_node(observations), now);
  // Only a link fault shows that another site would be a better root.
  if (is_delayed() && observations.link_fault) {
    delayed_status_end_ = now + delayed_status_hold_time;
  }
  // The next report tells the site of a changed status, and goes to the new advertiser.
  const NodeReport& local_report = membership_.get_reports().at(local_node_.index);
  const bool is_report_outdated =
      advertiser_ != previous_advertiser || local_report.is_omitted != election_.is_omitted() ||
      local_report.status.is_accepting_clients != is_accepting_clients();
  schedule_update(is_report_outdated
                      ? now
                      : std::min(election_.get_next_wakeup(now), capabilities_.get_next_wakeup()));
  // Every node runs the monitors, so that a successor inherits their damping and capacity state.
  Advertisement next{.site = local_node_.site,
                     .stamp{.boot_id = local_status_.boot_id},
                     .links = update_links(now),
                     .configured_node_count = site_node_count_};
  const Advertisement* previous = database_.find_advertisement(local_node_.site);
  const std::optional<NodeFault> fault =
      capabilities_.find_fault(NodeCapability::flood_advertisement);
  const bool is_alone = fault == NodeFault::cut_off;
  if (is_alone && !has_working_link(local_report)) {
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
  NodeSet slow_nodes = collect_nodes(previous, &NodeStatus::is_slow);
  if (is_alone) {
    slow_node_selector_.record_local_outage(local_node_.index);
  } else {
    slow_nodes = select_slow_nodes(slow_nodes, now);
  }
  next.nodes = list_nodes(slow_nodes);
  for (const auto& [node, node_report] : membership_.get_reports()) {
    next.priority_histogram.add_histogram(node_report.priority_histogram);
  }
  if (fault) {
    return database_.store_provisional_advertisement(std::move(next));
  }
  if (const TimePoint due_time = schedule_.get_origination_time(previous, next); now < due_time) {
    update_time_ = std::min(update_time_, due_time);
    return DatabaseChange::none;
  }
  const DatabaseChange change = database_.originate_advertisement(std::move(next), now);
  schedule_.record_origination(now);
  schedule_.record_advertisement(*database_.find_advertisement(local_node_.site), now);
  return change;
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

NodeObservations SiteAdvertiser::collect_observations(TimePoint now) {
  const auto get_age = [now](TimePoint time) { return now - time; };
  const auto has_failed_channel = [&](SiteId site) { return channels_.has_failed_channel(site); };
  const std::map<NodeIndex, NodeReport>& reports = membership_.get_reports();
  const bool is_slow = collect_nodes(database_.find_advertisement(local_node_.site),
                                     &NodeStatus::is_slow)[local_node_.index];
  PathAssessor::Observations paths = channels_.observe_paths(is_slow);
  paths.has_host_queue = local_health_.has_host_queue;
  paths.is_delayed = is_delayed();
  return {
      .health = local_health_,
      .is_slow = is_slow,
      .is_omitted = election_.is_omitted(),
      .advertiser_round_trip =
          channels_.observe_site_path(advertiser_.value_or(local_node_.index)).round_trip,
      .reaches_site_majority = 2 * reports.size() > site_node_count_,
      .majority_loss_age = membership_.find_majority_loss_time(now).transform(get_age),
      .ambiguous_departure_age = ambiguous_departure_time_.transform(get_age),
      .can_reach_gateway = can_reach_gateway(),
      .has_configured_link = !links_.empty(),
      .have_all_links_failed = !has_working_link(reports.at(local_node_.index)) &&
                               std::ranges::any_of(links_ | std::views::keys, has_failed_channel),
      .links = channels_.observe_links(),
      .link_fault = path_assessor_.assess_paths(paths, now)};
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

ShareLimits SiteAdvertiser::get_channel_limits(NodeId peer) const {
  const auto link = links_.find(peer.site);
  if (link == links_.end()) {
    return {};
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
  for (const auto& [node, channel] : channels_.list_channels(peer.site)) {
    if (channel.is_up || node == peer) {
      channel_share.add_demand(channel.demand_bps, node == peer);
    }
  }
  return channel_share.divide_limits(node_share.divide_limits({capacity_bps, capacity_bps}));
}

void SiteAdvertiser::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("site_live_nodes", "Nodes of this site from which this node holds a report.",
                 membership_.get_reports().size());
  sink.add_gauge(
      "site_slow_nodes", "Live nodes of this site that lag too much to own streams.",
      collect_nodes(database_.find_advertisement(local_node_.site), &NodeStatus::is_slow).count());
  sink.add_gauge("core_lag_ratio", "Recent share of time in which datagrams waited over 30 ms.",
                 local_health_.lag_percent / 100.0);
  for (size_t index = 0; index < node_fault_names.size(); ++index) {
    sink.add_gauge("node_fault", "1 while this fault costs the node a capability.",
                   capabilities_.has_fault(static_cast<NodeFault>(index)) ? 1 : 0,
                   {{"fault", node_fault_names[index]}});
  }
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
      .advertiser_loss_percent =
          channels_.observe_site_path(advertiser_.value_or(local_node_.index)).loss_percent};
  for (const auto& [neighbor, link] : links_) {
    report.links[neighbor] = channels_.sample_link(neighbor, link.configured_capacity_bps);
    if (const PriorityHistogram* histogram = traffic_meter_.find_link_histogram(neighbor);
        histogram != nullptr && !histogram->is_empty() && may_shed(neighbor, link)) {
      report.link_histograms[neighbor] = *histogram;
    }
  }
  report.has_gateway = !has_working_link(report) && has_remote_gateway();
  report.status.is_accepting_clients = is_accepting_clients();
  report.status.is_delayed = last_update_ < delayed_status_end_;
  return report;
}

bool SiteAdvertiser::may_shed(SiteId neighbor, const Link& link) const {
  const AdvertisedLink* const advertised =
      find_advertised_link(database_.get_advertisements(), local_node_.site, neighbor);
  return advertised != nullptr &&
         (advertised->shed_level > 0 ||
          link.monitor.get_load_bps() > histogram_report_utilization * advertised->capacity_bps);
}

void SiteAdvertiser::confirm_link_failures(NodeReport& report, TimePoint now) {
  const std::map<NodeIndex, NodeReport>& reports = membership_.get_reports();
  for (auto& [neighbor, link] : links_) {
    const size_t failure_count = std::ranges::count_if(reports, [&](const auto& entry) {
      const auto sample = entry.second.links.find(neighbor);
      return entry.first != local_node_.index && sample != entry.second.links.end() &&
             !sample->second.is_up;
    });
    if (failure_count == 0 || 2 * failure_count < reports.size()) {
      link.majority_up_time = now;
    } else if (now < link.majority_up_time + link_failure_confirmation_window &&
               !channels_.has_unsuspected_channel(neighbor)) {
      report.links[neighbor] = {};
    }
  }
}

NodeSet SiteAdvertiser::select_slow_nodes(const NodeSet& advertised_slow_nodes, TimePoint now) {
  std::map<NodeIndex, InSitePath> paths;
  for (const NodeIndex node : membership_.get_reports() | std::views::keys) {
    if (node != local_node_.index) {
      paths[node] = channels_.observe_site_path(node);
    }
  }
  return slow_node_selector_.select_slow_nodes(membership_.get_reports(), advertised_slow_nodes,
                                               now, paths);
}

AdvertisedNodes SiteAdvertiser::list_nodes(const NodeSet& slow_nodes) const {
  AdvertisedNodes nodes;
  nodes.reserve(membership_.get_reports().size());
  for (const auto& [node, report] : membership_.get_reports()) {
    nodes.emplace_hint(nodes.end(), node, report.status)->second.is_slow = slow_nodes[node];
  }
  return nodes;
}

AdvertisedLinks SiteAdvertiser::update_links(TimePoint now) {
  AdvertisedLinks advertised_links;
  advertised_links.reserve(links_.size());
  std::vector<LinkSample> samples;
  for (auto& [neighbor, link] : links_) {
    samples.clear();
    PriorityHistogram histogram;
    for (const auto& [node, report] : membership_.get_reports()) {
      if (const auto sample = report.links.find(neighbor); sample != report.links.end()) {
        samples.push_back(sample->second);
      }
      if (const auto entry = report.link_histograms.find(neighbor);
          entry != report.link_histograms.end()) {
        histogram.add_histogram(entry->second);
      }
    }
    link.monitor.set_link_histogram(std::move(histogram));
    advertised_links[neighbor] =
        link.monitor.update_link(combine_samples(samples), link.configured_capacity_bps, now);
  }
  // The fault is then the site's, and its neighbors withhold the links, or the whole network's, in
  // which hold-downs that end at different times would only lengthen the paths.
  if (links_.size() > 1 &&
      std::ranges::none_of(advertised_links | std::views::values, &AdvertisedLink::is_up)) {
    for (auto& [neighbor, link] : links_) {
      link.monitor.reset_damping();
    }
  }
  return advertised_links;
}

}  // namespace zephyr
