#include "forwarding/peer_table.h"

#include <absl/container/inlined_vector.h>

namespace zephyr {
namespace {

/// Reports follow a channel's own wake-ups, so they need no timer. Of an in-site channel the
/// router needs only the state.
constexpr Duration min_report_interval = 20ms;

/// A channel asks for the pacing rate that sends its backlog in this time.
constexpr Duration backlog_drain_time = 100ms;

/// A channel that was opened on demand closes when neither end has sent data for this time.
constexpr Duration idle_channel_timeout = 10s;
/// Within this time the neighbor has closed its end too, at the latest because that is down.
constexpr Duration close_linger = 2s;

/// Overdue acknowledgements from several sites at once point to an overloaded host or network, to
/// which probes at the full rate would add.
constexpr int max_probe_backoff = 6;

constexpr Duration max_round_trip_age = 200ms;

constexpr size_t small_flush_bytes = 2 * max_datagram_bytes;

/// Repeated suspicions are mostly false, as on an overloaded host.
constexpr Duration min_retained_replay_interval = 5s;
/// A suspicion was not false if the channel then stayed down for this time.
constexpr Duration real_failure_duration = 500ms;

/// The pacing rate between two nodes of one site, whose network has no configured capacity.
constexpr double in_site_capacity_bps = 25e9;
/// A longer one-way delay between two nodes of one site may be a queue in either direction.
constexpr Duration in_site_base_delay = 1ms;

}  // namespace

PeerTable::PeerTable(const BackboneConfig& config, const ChannelIdentity& identity, Router& router,
                     DatagramSink& sink, TimePoint now)
    : config_(config),
      identity_(identity),
      router_(router),
      sink_(sink),
      probe_modes_(router, now) {
  open_monitored_channels(now);
}

void PeerTable::apply_topology(RepairHandler& repair_handler, TimePoint now) {
  const auto closed_channels = close_channels(
      [&](const Peer& peer) { return !is_neighbor(peer.channel->get_neighbor()); }, now);
  open_monitored_channels(now);
  for (const auto& channel : closed_channels) {
    repair_handler.replay_pending_packets(*channel, now);
  }
}

void PeerTable::open_monitored_channels(TimePoint now) {
  for (const NodeId node : router_.get_monitored_peers()) {
    find_or_open_channel(node, now);
  }
}

Channel* PeerTable::find_or_open_channel(NodeId node, TimePoint now) {
  if (const Peer* const peer = find_peer(node)) {
    return peer->channel.get();
  }
  if (!is_neighbor(node)) {
    return nullptr;
  }
  // A reopened channel restarts its sequence numbers, so it must not derive the same keys.
  ChannelIdentity identity = identity_;
  identity.neighbor = node;
  identity.local_boot_id =
      static_cast<BootId>(std::to_underlying(identity_.local_boot_id) ^ mix_bits(generation_));
  Peer& peer = *peers_.emplace_back(std::make_unique<Peer>());
  peer.channel =
      std::make_unique<Channel>(config_.channel, identity, get_capacity_bps(node), sink_, now);
  if (const std::optional<Duration> delay = find_known_base_delay(node.site)) {
    peer.channel->set_known_base_delay(*delay);
  }
  peer.last_use_time = now;
  index_peer(peer);
  return peer.channel.get();
}

bool PeerTable::is_late_report(const DatagramHeader& header, TimePoint now) const {
  if (header.type != DatagramType::report || has_channel(header.sender)) {
    return false;
  }
  const auto close_time = close_times_.find(header.sender);
  return close_time != close_times_.end() && now < close_time->second + close_linger;
}

Channel* PeerTable::find_working_channel(NodeId node) const {
  const Peer* const peer = find_peer(node);
  return peer != nullptr && peer->is_working() ? peer->channel.get() : nullptr;
}

bool PeerTable::has_neighbor_queue(NodeId node) const {
  const Peer* const peer = find_peer(node);
  return peer != nullptr && peer->bypass.has_neighbor_queue();
}

Channel* PeerTable::select_working_channel(SiteId site, uint64_t flow_hash) const {
  if (std::to_underlying(site) >= peers_by_site_.size()) {
    return nullptr;
  }
  absl::InlinedVector<Channel*, 16> candidates;
  std::pair best_rank{true, true};
  for (const Peer* const peer : peers_by_site_[std::to_underlying(site)]) {
    if (peer == nullptr || !peer->is_working()) {
      continue;
    }
    const std::pair rank{router_.is_node_bypassed(peer->channel->get_neighbor()),
                         !peer->is_monitored};
    if (rank < best_rank) {
      best_rank = rank;
      candidates.clear();
    }
    if (rank == best_rank) {
      candidates.push_back(peer->channel.get());
    }
  }
  return candidates.empty() ? nullptr : candidates[flow_hash % candidates.size()];
}

void PeerTable::advance_time(RepairHandler& repair_handler, TimePoint now) {
  absl::InlinedVector<Peer*, 4> failed_peers;
  const bool has_new_modes = probe_modes_.update_modes(now);
  bool has_closable_channel = false;
  SiteSet probed_sites;
  const auto can_close = [now](const Peer& peer) {
    return peer.usage.is_unused && now - peer.last_use_time > idle_channel_timeout &&
           peer.channel->can_close();
  };
  std::vector<OutgoingPacket> second_path_packets;
  // The router can open channels while it handles a report, so iterators would dangle.
  // NOLINTNEXTLINE(modernize-loop-convert)
  for (size_t index = 0, count = peers_.size(); index < count; ++index) {
    Peer& peer = *peers_[index];
    // A channel that has come up since the last call may have taken packets too.
    const bool was_working =
        peer.is_working() || (peer.last_state == ChannelState::up && !peer.bypass.is_active());
    if (has_new_modes || peer.channel->get_next_wakeup() <= now) {
      update_usage(peer, now);
    }
    const bool is_due = peer.channel->get_next_wakeup() <= now;
    if (is_due) {
      advance_channel(peer, now);
      update_bypass(peer);
      peer.limit_timer.expire_unconfirmed_limit(*peer.channel, router_, now);
      std::vector<OutgoingPacket> packets = peer.channel->take_second_path_packets();
      // The packets of a channel that does not work are replayed anyway.
      if (peer.is_working()) {
        std::ranges::move(packets, std::back_inserter(second_path_packets));
      }
    }
    const ChannelState state = peer.channel->get_state();
    const ChannelState last_state = std::exchange(peer.last_state, state);
    if (state == ChannelState::down && last_state != ChannelState::down) {
      peer.failure_time = now;
    } else if (state == ChannelState::down && now - peer.failure_time > real_failure_duration) {
      peer.next_retained_replay = now;
    }
    if (was_working && !peer.is_working()) {
      failed_peers.push_back(&peer);
    }
    if ((state == ChannelState::down) != (last_state == ChannelState::down) ||
        (is_in_site(peer) ? state != last_state : is_due && now >= peer.next_report)) {
      report_measurements(peer, now);
    }
    has_closable_channel |= can_close(peer);
    if (peer.channel->is_probing()) {
      probed_sites.insert(peer.channel->get_neighbor().site);
    }
  }
  probe_backoff_ = std::clamp(2 * static_cast<int>(probed_sites.size()) - 1, 1, max_probe_backoff);
  for (Peer* const peer : failed_peers) {
    repair_handler.replay_pending_packets(*peer->channel, now);
    if (peer->last_state != ChannelState::up && now >= peer->next_retained_replay) {
      peer->next_retained_replay = now + min_retained_replay_interval;
      repair_handler.replay_retained_packets(*peer->channel, now);
    }
  }
  for (const OutgoingPacket& packet : second_path_packets) {
    repair_handler.send_on_second_path(packet, now);
  }
  if (has_closable_channel) {
    close_channels(can_close, now);
  }
}

TimePoint PeerTable::get_next_wakeup() const {
  TimePoint wakeup = never;
  for (const auto& peer : peers_) {
    const bool has_new_state = peer->channel->get_state() != peer->last_state;
    wakeup = std::min(wakeup, has_new_state ? TimePoint::min() : peer->channel->get_next_wakeup());
  }
  return wakeup;
}

Duration PeerTable::compute_site_round_trip(TimePoint now) const {
  absl::InlinedVector<Duration, max_nodes_per_site> round_trips;
  for (const auto& peer : peers_) {
    if (is_in_site(*peer) && peer->last_state != ChannelState::down &&
        now - peer->last_advance_time < max_round_trip_age) {
      round_trips.push_back(peer->channel->get_measurements().round_trip_time);
    }
  }
  if (round_trips.size() < 2) {
    return {};
  }
  std::ranges::sort(round_trips);
  return round_trips[(round_trips.size() - 1) / 2];
}

void PeerTable::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("channels", "Open channels to neighbor nodes.", peers_.size());
  sink.add_counter("small_flushes_total", "Transmissions of less than two full datagrams of data.",
                   small_flush_count_);
  sink.add_counter("forwarding_queue_bypasses_total",
                   "Times that a channel was bypassed because only it had a long queue.",
                   queue_bypass_count_);
  for (const auto& peer : peers_) {
    const std::string neighbor = router_.get_topology().format_node(peer->channel->get_neighbor());
    peer->channel->collect_metrics(sink, {{"neighbor", neighbor}});
  }
}

bool PeerTable::is_neighbor(NodeId node) const {
  const Topology& topology = router_.get_topology();
  const SiteId local_site = identity_.local_node.site;
  return node != identity_.local_node && topology.find_node(node) != nullptr &&
         (node.site == local_site || topology.find_link(local_site, node.site) != nullptr);
}

PeerTable::Peer* PeerTable::find_peer(NodeId node) const {
  const size_t site = std::to_underlying(node.site);
  const bool is_indexed = site < peers_by_site_.size() && node.index < peers_by_site_[site].size();
  return is_indexed ? peers_by_site_[site][node.index] : nullptr;
}

double PeerTable::get_capacity_bps(NodeId node) const {
  return node.site == identity_.local_node.site ? in_site_capacity_bps
                                                : router_.get_channel_capacity_bps(node);
}

std::optional<Duration> PeerTable::find_known_base_delay(SiteId site) const {
  if (site == identity_.local_node.site) {
    return in_site_base_delay;
  }
  // Channels that open on demand would pass an outdated value on to each other indefinitely.
  std::optional<Duration> lowest_delay;
  for (const NodeId node : router_.get_monitored_peers()) {
    const Peer* const peer = node.site == site ? find_peer(node) : nullptr;
    if (const auto delay =
            peer != nullptr ? peer->channel->find_known_base_delay() : std::nullopt) {
      lowest_delay = std::min(*delay, lowest_delay.value_or(*delay));
    }
  }
  return lowest_delay;
}

void PeerTable::index_peer(Peer& peer) {
  const NodeId node = peer.channel->get_neighbor();
  const size_t site = std::to_underlying(node.site);
  peers_by_site_.resize(std::max(peers_by_site_.size(), site + 1));
  std::vector<Peer*>& site_peers = peers_by_site_[site];
  site_peers.resize(std::max<size_t>(site_peers.size(), node.index + 1));
  site_peers[node.index] = &peer;
  peer.is_monitored = std::ranges::binary_search(router_.get_monitored_peers(), node);
}

void PeerTable::update_usage(Peer& peer, TimePoint now) const {
  const NodeId neighbor = peer.channel->get_neighbor();
  const ChannelUsage usage{
      .probe_mode = probe_modes_.get_mode(neighbor),
      .aligns_reports = probe_modes_.should_align_reports(neighbor),
      .is_unused = !peer.is_monitored && now - peer.last_use_time > idle_channel_timeout};
  if (std::exchange(peer.usage, usage) != usage) {
    peer.channel->set_usage(usage);
  }
}

void PeerTable::advance_channel(Peer& peer, TimePoint now) {
  const ChannelCounters& counters = peer.channel->get_counters();
  const uint64_t previous_bytes = counters.sent_bytes - counters.report_bytes;
  peer.channel->set_probe_backoff(probe_backoff_);
  peer.channel->advance_time(now, backlog_age_);
  peer.last_advance_time = now;
  if (const uint64_t data_bytes = counters.sent_bytes - counters.report_bytes - previous_bytes;
      data_bytes > 0) {
    peer.last_use_time = now;
    small_flush_count_ += data_bytes < small_flush_bytes ? 1 : 0;
  }
}

std::vector<std::unique_ptr<Channel>> PeerTable::close_channels(
    absl::FunctionRef<bool(const Peer&)> should_close, TimePoint now) {
  std::vector<std::unique_ptr<Channel>> closed_channels;
  for (const auto& peer : peers_) {
    if (should_close(*peer)) {
      closed_channels.push_back(std::move(peer->channel));
    }
  }
  generation_ += std::erase_if(peers_, [](const auto& peer) { return !peer->channel; });
  peers_by_site_.clear();
  for (const auto& peer : peers_) {
    index_peer(*peer);
  }
  for (const auto& channel : closed_channels) {
    close_times_[channel->get_neighbor()] = now;
    router_.handle_channel_report(channel->get_neighbor(), {}, now);
  }
  return closed_channels;
}

void PeerTable::update_bypass(Peer& peer) {
  if (!config_.forwarding.enable_local_repair) {
    return;
  }
  const QueueSample sample = peer.channel->get_queue_sample();
  if (peer.bypass.needs_sibling_samples(sample)) {
    absl::InlinedVector<QueueSample, 16> sibling_samples;
    for (const Peer* const sibling :
         peers_by_site_[std::to_underlying(peer.channel->get_neighbor().site)]) {
      if (sibling != nullptr && sibling != &peer && sibling->last_state == ChannelState::up) {
        sibling_samples.push_back(sibling->channel->get_queue_sample());
      }
    }
    const bool had_queue = peer.bypass.has_neighbor_queue();
    peer.bypass.update_queue(sample, sibling_samples);
    queue_bypass_count_ += peer.bypass.has_neighbor_queue() && !had_queue ? 1 : 0;
  }
  if (!is_in_site(peer)) {
    peer.bypass.update_loss(peer.channel->get_measurements(), config_.forwarding,
                            peer.last_advance_time);
  }
}

void PeerTable::report_measurements(Peer& peer, TimePoint now) {
  peer.next_report = now + min_report_interval;
  Channel& channel = *peer.channel;
  const ChannelMeasurements measurements = channel.get_measurements();
  ChannelReport report{
      .is_up = channel.get_state() != ChannelState::down,
      .is_suspect = channel.get_state() == ChannelState::suspect,
      .delay = measurements.delay,
      .min_round_trip = 2 * measurements.base_delay,
      .jitter = measurements.jitter,
      .loss_ratio = measurements.loss_ratio,
      .load_bps = measurements.offered_bps + measurements.repair_bps + measurements.report_bps,
      .demand_bps = measurements.sent_bps + measurements.capacity_bps *
                                                to_seconds(measurements.queue_delay) /
                                                to_seconds(backlog_drain_time)};
  if (measurements.is_capacity_degraded) {
    report.bottleneck_bps = measurements.capacity_bps;
  }
  router_.handle_channel_report(channel.get_neighbor(), report, now);
  channel.set_capacity(get_capacity_bps(channel.get_neighbor()));
}

}  // namespace zephyr
