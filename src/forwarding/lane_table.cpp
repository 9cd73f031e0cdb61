#include "forwarding/lane_table.h"

#include <absl/container/inlined_vector.h>

namespace zephyr {
namespace {

/// Reports follow a channel's own wake-ups, so they need no timer.
constexpr Duration min_report_interval = 20ms;
/// While a link overflows. One report lets the site measure it, and the next applies the result.
constexpr Duration overflow_report_interval = 4ms;
constexpr double max_overflow_delivery_ratio = 0.85;
/// A round trip that has risen by this much is reported sooner.
constexpr Duration max_unreported_rise = 5ms;

/// A channel that was opened on demand closes when neither end has sent data for this time.
constexpr Duration idle_channel_timeout = 10s;
/// Within this time the neighbor has closed its end too, at the latest because that is down.
constexpr Duration close_linger = 2s;

constexpr size_t small_flush_bytes = 2 * max_datagram_bytes;

/// A longer one-way delay between two nodes of one site may be a queue in either direction.
constexpr Duration in_site_base_delay = 1ms;
/// Each change of a reported asymmetry is a message to every shard.
constexpr Duration asymmetry_resolution = 4ms;

}  // namespace

LaneTable::LaneTable(ShardIndex shard, const ChannelIdentity& identity, ForwardingContext& context,
                     PacketForwarder& forwarder, TimePoint now)
    : shard_(shard),
      identity_(identity),
      context_(context),
      forwarder_(forwarder),
      probe_modes_(context.routes) {
  apply_topology(now);
}

Channel* LaneTable::find_receiving_channel(const DatagramHeader& header, TimePoint now) {
  const LaneId id{header.sender, header.lane};
  Lane* lane = find_lane(id);
  if (lane == nullptr) {
    const auto close_time = close_times_.find(id);
    const bool is_late_report = header.type == DatagramType::report &&
                                close_time != close_times_.end() &&
                                now < close_time->second + close_linger;
    lane = is_late_report ? nullptr : find_or_open_lane(id, now);
  }
  if (lane == nullptr) {
    return nullptr;
  }
  lane->next_review = TimePoint::min();
  return lane->channel.get();
}

void LaneTable::send_packet(LanePacket&& outgoing, TimePoint now) {
  Lane* const lane = find_or_open_lane(outgoing.lane, now);
  if (outgoing.expects_working_lane && (lane == nullptr || !lane->status.is_working())) {
    forwarder_.replay_packet({outgoing.lane, context_.neighbors.get_status(outgoing.lane)},
                             outgoing.packet, now);
  }
  if (lane != nullptr) {
    lane->channel->send_packet(std::move(outgoing.packet), now);
    lane->next_review = TimePoint::min();
    update_wakeup(*lane->channel);
  }
}

void LaneTable::set_capacity(const LaneCapacity& capacity) {
  if (Lane* const lane = find_lane(capacity.lane)) {
    lane->channel->set_capacity(capacity.limits.burst_bps, capacity.degraded_link_bps,
                                capacity.is_link_shedding);
    lane->channel->set_exclusive_capacity(capacity.limits.exclusive_bps);
  }
}

void LaneTable::set_conditions(NodeConditions conditions) {
  if (conditions.is_dormant != conditions_.is_dormant ||
      conditions.has_common_stall != conditions_.has_common_stall) {
    request_review();
  }
  conditions_ = std::move(conditions);
  // A queue may delay the first handshake of a lane until after another lane has measured the link.
  for (const auto& lane : lanes_) {
    if (!lane->status.had_session) {
      apply_base_delay(*lane);
    } else if (const auto asymmetry = conditions_.asymmetries.find(lane->id.neighbor.site);
               asymmetry != conditions_.asymmetries.end()) {
      lane->channel->set_link_asymmetry(asymmetry->second);
    }
  }
}

void LaneTable::apply_settings(const NeighborSettings& settings, TimePoint now) {
  for (LaneId id{settings.neighbor, 1}; id.index < settings.open_lane_count; ++id.index) {
    if (is_own(id)) {
      find_or_open_lane(id, now);
    }
  }
  request_review();
}

void LaneTable::advance_time(TimePoint now, LocalDelay local_delay) {
  if (routes_version_ != context_.routes->get_version()) {
    apply_topology(now);
  }
  const bool has_new_modes = probe_modes_.update_modes(conditions_.is_dormant);
  const bool is_full_review = std::exchange(needs_full_review_, false) || has_new_modes;
  const auto can_close = [now](const Lane& lane) {
    return lane.usage.is_unused && now - lane.last_use_time > idle_channel_timeout &&
           lane.channel->can_close();
  };
  bool has_closable_lane = false;
  absl::InlinedVector<Lane*, 4> failed_lanes;
  std::vector<OutgoingPacket> second_path_packets;
  next_wakeup_ = never;
  for (const auto& entry : lanes_) {
    Lane& lane = *entry;
    if (!is_full_review && now < lane.next_review && !lane.usage.is_unused) {
      next_wakeup_ = std::min(next_wakeup_, lane.next_review);
      continue;
    }
    if (has_new_modes || lane.channel->get_next_wakeup() <= now) {
      update_usage(lane, now);
    }
    const bool is_due = lane.channel->get_next_wakeup() <= now;
    if (is_due) {
      advance_channel(lane, now, local_delay);
    }
    const bool was_working = lane.status.is_working();
    const bool has_new_status = update_status(lane);
    if (was_working && !lane.status.is_working()) {
      failed_lanes.push_back(&lane);
    }
    if (is_due || has_new_status) {
      report_measurements(lane, has_new_status, now);
      forwarder_.announce_shed_packets({lane.id, lane.status}, lane.channel->take_shed_packets(),
                                       now);
      std::vector<OutgoingPacket> packets = lane.channel->take_second_path_packets();
      // The packets of a lane that does not work are replayed anyway.
      if (lane.status.is_working()) {
        std::ranges::move(packets, std::back_inserter(second_path_packets));
      }
    }
    has_closable_lane |= can_close(lane);
    lane.next_review = lane.channel->get_next_wakeup();
    next_wakeup_ = std::min(next_wakeup_, lane.next_review);
  }
  // Repair selects other lanes, so it follows the update of every status.
  for (Lane* const lane : failed_lanes) {
    repair_lane(*lane, now);
  }
  for (const OutgoingPacket& packet : second_path_packets) {
    forwarder_.send_on_second_path(packet, now);
  }
  if (has_closable_lane) {
    close_lanes(can_close, now);
  }
}

void LaneTable::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("channels", "Open channels to neighbor nodes.", lanes_.size());
  sink.add_counter("small_flushes_total", "Transmissions of less than two full datagrams of data.",
                   small_flush_count_);
  for (const auto& lane : lanes_) {
    const std::string neighbor = context_.routes->get_topology().format_node(lane->id.neighbor);
    const std::string index = std::to_string(lane->id.index);
    MetricLabels labels{{"neighbor", neighbor}};
    if (lane->id.index > 0) {
      labels.emplace_back("lane", index);
    }
    lane->channel->collect_metrics(sink, labels);
  }
}

bool LaneTable::is_own(LaneId lane) const {
  return select_lane_shard(lane, context_.outbox.get_shard_count()) == shard_;
}

bool LaneTable::is_required(LaneId lane) const {
  return lane.index == 0
             ? context_.routes->is_monitored(lane.neighbor)
             : lane.index < context_.neighbors.get_settings(lane.neighbor).open_lane_count;
}

LaneTable::Lane* LaneTable::find_lane(LaneId id) const {
  const auto entry = lane_index_.find(pack_lane_id(id));
  return entry != lane_index_.end() ? entry->second : nullptr;
}

LaneTable::Lane* LaneTable::find_or_open_lane(LaneId id, TimePoint now) {
  if (Lane* const lane = find_lane(id)) {
    return lane;
  }
  if (!context_.routes->is_neighbor(id.neighbor)) {
    return nullptr;
  }
  ChannelIdentity identity = identity_;
  identity.neighbor = id.neighbor;
  identity.lane = id.index;
  identity.neighbor_label = context_.routes->get_topology().format_node(id.neighbor);
  // A reopened channel restarts its sequence numbers, so it must not derive the same keys.
  identity.local_boot_id = derive_session_boot_id(identity_.local_boot_id, generation_);
  Lane& lane = *lanes_.emplace_back(std::make_unique<Lane>());
  lane.id = id;
  lane.channel = std::make_unique<Channel>(
      context_.config.channel, identity, get_path_capacity_bps(*context_.routes, id.neighbor.site),
      context_.exchange.host.get_sink(shard_, id.index), now);
  apply_base_delay(lane);
  lane.last_use_time = now;
  lane_index_[pack_lane_id(id)] = &lane;
  request_review();
  return &lane;
}

void LaneTable::apply_base_delay(Lane& lane) const {
  if (lane.id.neighbor.site == context_.local_node.site) {
    lane.channel->set_known_base_delay(in_site_base_delay);
  } else if (const auto delay = conditions_.base_delays.find(lane.id.neighbor.site);
             delay != conditions_.base_delays.end()) {
    lane.channel->set_known_base_delay(delay->second, conditions_.asymmetries.at(delay->first));
  }
}

void LaneTable::apply_topology(TimePoint now) {
  routes_version_ = context_.routes->get_version();
  const auto closed_lanes = close_lanes(
      [&](const Lane& lane) { return !context_.routes->is_neighbor(lane.id.neighbor); }, now);
  for (const NodeId node : context_.routes->get_monitored_peers()) {
    if (is_own({node})) {
      find_or_open_lane({node}, now);
    }
  }
  for (const auto& lane : closed_lanes) {
    forwarder_.replay_pending_packets({lane->id, lane->status}, *lane->channel, now);
  }
}

void LaneTable::update_usage(Lane& lane, TimePoint now) const {
  const ChannelUsage usage{
      .probe_mode = probe_modes_.get_mode(lane.id.neighbor),
      .aligns_reports = probe_modes_.should_align_reports(lane.id.neighbor),
      .is_unused = now - lane.last_use_time > idle_channel_timeout && !is_required(lane.id)};
  if (std::exchange(lane.usage, usage) != usage) {
    lane.channel->set_usage(usage);
  }
}

void LaneTable::advance_channel(Lane& lane, TimePoint now, LocalDelay local_delay) {
  const ChannelCounters& counters = lane.channel->get_counters();
  const uint64_t previous_bytes = counters.sent_bytes - counters.report_bytes;
  lane.channel->set_probe_backoff(conditions_.probe_backoff);
  local_delay.has_host_queue = conditions_.has_host_queue;
  lane.channel->advance_time(now, local_delay);
  if (const uint64_t data_bytes = counters.sent_bytes - counters.report_bytes - previous_bytes;
      data_bytes > 0) {
    lane.last_use_time = now;
    small_flush_count_ += data_bytes < small_flush_bytes ? 1 : 0;
  }
  const ForwardingConfig& config = context_.config.forwarding;
  if (config.enable_local_repair && lane.id.neighbor.site != context_.local_node.site) {
    lane.loss_bypass.update_loss(lane.channel->get_measurements().loss_ratio, config, now);
  }
}

bool LaneTable::update_status(Lane& lane) {
  const LaneStatus status{
      .is_open = true,
      .state = lane.channel->get_state(),
      .had_session = lane.channel->find_neighbor_boot_id().has_value(),
      .is_lossy = lane.loss_bypass.is_active(),
      .has_neighbor_queue = context_.neighbors.get_settings(lane.id.neighbor).has_queue,
      .is_repair_deferred = conditions_.has_common_stall && lane.status.is_working() &&
                            lane.channel->get_state() == ChannelState::suspect &&
                            lane.id.neighbor.site != context_.local_node.site,
      .accepts_audience_rank =
          lane.channel->get_neighbor_version() >= ProtocolVersion::release_0_4};
  const LaneStatus previous = std::exchange(lane.status, status);
  if (status != previous) {
    publish_status(lane.id, status);
  }
  return status != previous;
}

void LaneTable::publish_status(LaneId lane, const LaneStatus& status) {
  const LaneStatusChange change{lane, status};
  context_.neighbors.apply_change(change);
  for (size_t shard = 0; shard < context_.outbox.get_shard_count(); ++shard) {
    if (shard != shard_) {
      context_.outbox.post_to_shard(shard, change);
    }
  }
  context_.outbox.post_to_control(change);
  context_.outbox.post_to_storage(change, Urgency::deferred);
}

void LaneTable::report_measurements(Lane& lane, bool is_forced, TimePoint now) {
  const Channel& channel = *lane.channel;
  const bool is_probing = channel.is_probing();
  const bool has_new_probing = std::exchange(lane.was_probing, is_probing) != is_probing;
  const ChannelMeasurements measurements = channel.get_measurements();
  const DeliveryMeter::Rates& rates = measurements.delivery;
  const bool is_overflowing =
      rates.is_queued && rates.delivered_bps < max_overflow_delivery_ratio * rates.sent_bps;
  const Duration advance = is_overflowing ? min_report_interval - overflow_report_interval : 0ms;
  if (!is_forced && !has_new_probing && now + advance < lane.next_report &&
      measurements.round_trip_time < lane.reported_round_trip + max_unreported_rise) {
    return;
  }
  lane.reported_round_trip = measurements.round_trip_time;
  lane.next_report = now + min_report_interval;
  const QueueSample queue_sample = channel.get_queue_sample();
  context_.outbox.post_to_control(
      LaneReport{lane.id, now, is_probing, measurements, queue_sample,
                 channel.find_neighbor_boot_id(), channel.find_known_base_delay(),
                 channel.get_asymmetry() / asymmetry_resolution * asymmetry_resolution},
      has_new_probing || QueueBypass::is_long_queue(queue_sample) ? Urgency::prompt
                                                                  : Urgency::deferred);
}

void LaneTable::repair_lane(Lane& lane, TimePoint now) {
  forwarder_.replay_pending_packets({lane.id, lane.status}, *lane.channel, now);
  if (lane.status.state != ChannelState::up) {
    forwarder_.replay_retained_packets(*lane.channel, now);
  }
}

std::vector<std::unique_ptr<LaneTable::Lane>> LaneTable::close_lanes(
    absl::FunctionRef<bool(const Lane&)> should_close, TimePoint now) {
  std::vector<std::unique_ptr<Lane>> closed_lanes;
  for (auto& lane : lanes_) {
    if (should_close(*lane)) {
      lane_index_.erase(pack_lane_id(lane->id));
      close_times_[lane->id] = now;
      publish_status(lane->id, {});
      closed_lanes.push_back(std::move(lane));
    }
  }
  generation_ += std::erase(lanes_, nullptr);
  return closed_lanes;
}

}  // namespace zephyr
