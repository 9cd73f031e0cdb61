#include "forwarding/packet_forwarder.h"

#include <array>

#include "forwarding/link_shedding.h"

namespace zephyr {
namespace {

/// The reports and small datagrams of a thinner channel cost more than a hop inside a site.
constexpr double min_opened_channel_bps = 1e6;

/// Empties `header` and returns a writer for it.
ByteWriter start_header(Bytes& header) {
  header.clear();
  return ByteWriter(header);
}

}  // namespace

PacketForwarder::PacketForwarder(ForwardingContext& context)
    : context_(context),
      config_(context.config.forwarding),
      routes_(context.routes),
      neighbors_(context.neighbors),
      local_node_(context.local_node) {}

void PacketForwarder::handle_packet(NodeId previous_hop, const ReceivedPacket& received,
                                    TimePoint now) {
  ByteReader reader(received.bytes.get_span());
  const OverlayHeader header = read_overlay_header(reader);
  std::optional<Packet> packet = Packet::parse(
      received.traffic_class, received.deadline,
      received.bytes.get_slice(received.bytes.size() - reader.get_remaining().size()));
  const bool is_routed = header.mode == ForwardingMode::route;
  if (!packet || (is_routed && header.route.front().site != local_node_.site)) {
    ++malformed_count_;
    return;
  }
  packet->audience_rank = header.audience_rank;
  // An expired packet goes no farther, but a local viewer still learns of the gap from it.
  expired_count_ += received.deadline < now ? 1 : 0;
  // The source also passes packets to its site's owner, which may need a gateway itself.
  packet->is_at_gateway = is_routed && previous_hop.site == local_node_.site &&
                          previous_hop != packet->prefix.source &&
                          !is_relay_to_gateway(previous_hop.index, header.route);
  if (header.is_relayed) {
    for (const NodeIndex index : header.nodes) {
      send_to_node(select_hop({local_node_.site, index}, *packet), {}, *packet);
    }
    return;
  }
  if (header.code_tag) {
    forward_coded_source(previous_hop, header.route, *header.code_tag, *packet, now);
    return;
  }
  if (is_routed) {
    if (!is_repeated_control_packet(header, *packet)) {
      forward_route(header.route, header.excluded_links, *packet, previous_hop, now);
    }
    return;
  }
  send_to_site_nodes(header.nodes, *packet);
  const bool is_for_site = header.mode == ForwardingMode::site_owner;
  if (is_for_site) {
    record_traffic(*packet, now);
  }
  deliver_locally(
      *packet,
      {.is_for_site = is_for_site, .previous_hop = previous_hop, .replaces_owner = is_for_site});
}

bool PacketForwarder::is_repeated_control_packet(const OverlayHeader& header,
                                                 const Packet& packet) {
  if (packet.traffic_class != TrafficClass::control || !packet.is_message()) {
    return false;
  }
  // A detour or a gateway can return a packet to a node, which must then forward it again.
  const SiteId next_site = header.route[std::min(header.route.size() - 1, 1UZ)].site;
  const uint64_t step = uint64_t{std::to_underlying(next_site)} << 8 |
                        header.excluded_links.size() << 1 | (packet.is_at_gateway ? 1 : 0);
  const uint64_t hash =
      std::hash<std::string_view>{}(to_string_view(packet.body.get_span())) ^ mix_bits(step);
  if (control_packet_hashes_.contains_id(hash)) {
    return true;
  }
  control_packet_hashes_.insert_id(hash);
  return false;
}

void PacketForwarder::send_along_route(RouteSpan route, const Packet& packet, TimePoint now) {
  if (route.empty()) {
    ++unroutable_count_;
    return;
  }
  if (!packet.is_message() &&
      routes_->get_live_nodes(local_node_.site).size() > config_.max_direct_ingest_site_size) {
    const NodeId owner = find_preferred_node(local_node_.site, packet).value_or(local_node_);
    if (neighbors_.is_working(owner)) {
      record_traffic(packet, now);
      send_subtree(*select_hop(owner, packet), route, {}, packet, now);
      return;
    }
  }
  forward_route(route, {}, packet, local_node_, now);
}

void PacketForwarder::send_to_site_nodes(std::span<const NodeIndex> nodes, const Packet& packet) {
  const size_t group_size = (nodes.size() + config_.site_fan_out - 1) / config_.site_fan_out;
  while (!nodes.empty()) {
    // The head of each group forwards to the rest of it, unless it is bypassed or does not respond.
    const NodeId head{local_node_.site, nodes.front()};
    const bool can_forward = neighbors_.is_working(head) && !routes_->is_node_bypassed(head);
    const size_t count = can_forward ? std::min(group_size, nodes.size()) : 1;
    const std::optional<Hop> hop = select_hop(head, packet);
    // A relay serves the head alone.
    if (!relay_around_failed_lane(head, hop, packet) || count > 1) {
      send_to_node(hop, nodes.subspan(1, count - 1), packet);
    }
    nodes = nodes.subspan(count);
  }
}

void PacketForwarder::send_to_neighbor(NodeId neighbor, const Packet& packet) {
  const std::optional<Hop> hop = select_hop(neighbor, packet);
  if (!relay_around_failed_lane(neighbor, hop, packet)) {
    send_to_node(hop, {}, packet);
  }
}

void PacketForwarder::send_to_node(const std::optional<Hop>& hop,
                                   std::span<const NodeIndex> further_nodes, const Packet& packet) {
  ByteWriter writer = start_header(header_);
  write_nodes_header(writer, further_nodes);
  send_with_header(hop, packet, {});
}

void PacketForwarder::flush_packets(TimePoint now) {
  if (original_bytes_ > 0) {
    context_.exchange.copy_budget.record_originals(std::exchange(original_bytes_, 0), now);
  }
  context_.outbox.flush_messages();
}

void PacketForwarder::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("forwarding_sent_packets_total", "Packets passed to a channel.", sent_count_);
  for (const auto& [reason, count] : {std::pair{"malformed", malformed_count_},
                                      {"expired", expired_count_},
                                      {"unroutable", unroutable_count_}}) {
    sink.add_counter("forwarding_dropped_packets_total", "Packets that were not forwarded.", count,
                     {{"reason", reason}});
  }
  sink.add_counter("forwarding_local_repairs_total",
                   "Times that a working channel became suspect or lossy.", local_repair_count_);
  sink.add_counter("forwarding_detoured_packets_total", "Packets sent around a failed link.",
                   detoured_count_);
  sink.add_counter("forwarding_relayed_packets_total",
                   "Packets passed to another node of the site for lack of a working channel.",
                   relayed_count_);
  sink.add_counter("forwarding_replayed_packets_total",
                   "Packets of a failed or lossy channel that were offered to another one.",
                   replayed_count_);
  sink.add_counter("forwarding_refused_replays_total", "Replays beyond the budget for copies.",
                   refused_replay_count_);
}

void PacketForwarder::record_traffic(const Packet& packet, TimePoint now) {
  if (packet.audience_rank) {
    traffic_sample_.node_bits.add_load(compute_shed_priority(packet), 8.0 * packet.body.size());
  }
  if (now >= next_traffic_notice_time_) {
    next_traffic_notice_time_ = now + traffic_sample_interval;
    context_.outbox.post_to_control(TrafficNotice{std::exchange(traffic_sample_, {})});
  }
}

void PacketForwarder::forward_route(RouteSpan route, const ExcludedLinks& excluded_links,
                                    const Packet& packet, NodeId previous_hop, TimePoint now) {
  record_traffic(packet, now);
  visit_children(route, [&](RouteSpan subtree) {
    if (excluded_links.empty()) {
      code_or_forward_subtree(subtree, packet, previous_hop.site, now);
    } else {
      forward_subtree(subtree, excluded_links, packet, now);
    }
  });
  if (route.front().is_destination) {
    deliver_to_site(
        packet, {true, !excluded_links.empty(), previous_hop, {route.begin(), route.end()}}, now);
  }
}

void PacketForwarder::code_or_forward_subtree(RouteSpan subtree, const Packet& packet,
                                              SiteId previous_site, TimePoint now) {
  if (packet.prefix.type == BodyType::frame_fragment &&
      packet.traffic_class == TrafficClass::media) {
    if (const auto segment = context_.code_planner.find_segment(subtree, previous_site,
                                                                packet.deadline - now, now)) {
      request_coding(subtree, *segment, packet, now);
      return;
    }
  }
  forward_subtree(subtree, {}, packet, now);
}

void PacketForwarder::forward_subtree(RouteSpan subtree, const ExcludedLinks& excluded_links,
                                      const Packet& packet, TimePoint now, const CodeTag* tag) {
  const std::optional<NodeId> node = select_next_node(subtree.front().site, packet);
  const std::optional<Hop> hop = node ? select_hop(*node, packet) : std::nullopt;
  if (hop && !hop->status.is_open) {
    context_.outbox.post_to_lane(hop->lane, LaneOpening{hop->lane});
  }
  const bool is_working = hop && hop->status.is_working();
  // A decoder takes a source without its tag for lost, and parity has copies enough.
  if (!is_working && !packet.is_parity() &&
      try_working_channels(hop, subtree, excluded_links, packet, now) && tag == nullptr) {
    if (hop) {
      copy_to_suspect_channel(*hop, subtree, excluded_links, packet, now);
    }
    return;
  }
  // If no alternative serves every destination, the suspicion may still prove false.
  if (hop) {
    send_subtree(*hop, subtree, excluded_links, packet, now, tag);
  } else {
    ++unroutable_count_;
  }
}

void PacketForwarder::deliver_to_site(const Packet& packet, Arrival arrival, TimePoint now) {
  const NodeId node = packet.is_message()
                          ? packet.prefix.destination
                          : find_preferred_node(local_node_.site, packet).value_or(local_node_);
  if (node != local_node_) {
    if (packet.is_message()) {
      send_to_neighbor(node, packet);
      return;
    }
    const std::optional<Hop> hop = select_hop(node, packet);
    send_to_owner(hop, packet);
    arrival.replaces_owner = config_.enable_local_repair && !neighbors_.is_working(node) &&
                             send_around_owner(node, hop, packet);
  } else if (!packet.is_message()) {
    arrival.replaces_owner = routes_->is_owner_failing_over(packet.get_stream(), now);
  }
  // A former owner keeps serving its receivers until they have moved to the new one.
  deliver_locally(packet, std::move(arrival));
}

void PacketForwarder::send_to_owner(const std::optional<Hop>& hop, const Packet& packet) {
  ByteWriter writer = start_header(header_);
  write_site_owner_header(writer);
  send_with_header(hop, packet, {});
}

void PacketForwarder::deliver_locally(const Packet& packet, Arrival arrival) {
  if (packet.is_parity()) {
    context_.outbox.post_to_stream(packet.get_stream(), CodedParity{packet});
  } else if (packet.is_message() && packet.is_for_storage_port()) {
    context_.outbox.post_to_storage(packet);
  } else if (packet.is_message()) {
    context_.outbox.post_to_control(packet);
  } else {
    context_.outbox.post_to_stream(packet.get_stream(), EgressPacket{packet, std::move(arrival)});
  }
}

void PacketForwarder::send_subtree(const Hop& hop, RouteSpan subtree,
                                   const ExcludedLinks& excluded_links, const Packet& packet,
                                   TimePoint now, const CodeTag* tag) {
  HopOptions options{.is_replay = !excluded_links.empty(),
                     .path_coding = packet.is_parity() ? PathCoding::parity
                                    : tag != nullptr   ? PathCoding::source
                                                       : PathCoding::none};
  if (subtree.size() > 1) {
    const Duration link_delay =
        routes_->find_link_delay(local_node_.site, subtree.front().site).value_or(0ms);
    options.downstream_delay =
        compute_route_delays(subtree, packet.deadline - now - link_delay).farthest;
  }
  const SiteId next_site = subtree.front().site;
  if (config_.enable_local_repair && config_.enable_retained_replay &&
      packet.traffic_class == TrafficClass::media && !packet.is_duplicate && !packet.is_parity()) {
    visit_children(subtree, [&](RouteSpan child) {
      options.retention =
          std::max(options.retention, compute_retention(next_site, child.front().site));
    });
  }
  ByteWriter writer = start_header(header_);
  if (tag != nullptr) {
    write_coded_route_header(writer, subtree, *tag);
  } else {
    write_route_header(writer, subtree, excluded_links);
  }
  send_with_header(hop, packet, options);
}

void PacketForwarder::send_with_header(const std::optional<Hop>& hop, const Packet& packet,
                                       const HopOptions& options) {
  if (!hop) {
    ++unroutable_count_;
    return;
  }
  ++sent_count_;
  const float shed_priority = compute_shed_priority(packet);
  if (!options.is_replay && !packet.is_duplicate) {
    original_bytes_ += packet.body.size();
    if (const SiteId site = hop->lane.neighbor.site;
        packet.audience_rank && site != local_node_.site) {
      traffic_sample_.link_bits[site].add_load(shed_priority, 8.0 * packet.body.size());
    }
  }
  if (packet.audience_rank && hop->status.accepts_audience_rank) {
    insert_audience_rank(header_, *packet.audience_rank);
  }
  context_.outbox.post_to_lane(
      hop->lane, LanePacket{hop->lane,
                            hop->status.is_working(),
                            {.traffic_class = packet.traffic_class,
                             .deadline = packet.deadline,
                             .downstream_delay = options.downstream_delay,
                             .retention = options.retention,
                             .prefers_parity = packet.prefix.prefers_parity,
                             .path_coding = options.path_coding,
                             .is_transit = packet.prefix.source.site != local_node_.site,
                             .is_replay = options.is_replay || packet.is_duplicate,
                             .is_duplicate = packet.is_duplicate,
                             .is_control_message = packet.is_message() &&
                                                   packet.traffic_class == TrafficClass::control,
                             .is_expedited = !packet.is_message() || packet.prefix.prefers_parity,
                             .shed_priority = shed_priority,
                             .header = {header_.begin(), header_.end()},
                             .payload = packet.body}});
}

std::optional<NodeId> PacketForwarder::select_next_node(SiteId site, const Packet& packet) const {
  const std::optional<NodeId> node = find_preferred_node(site, packet);
  if (node && !packet.is_message() && !neighbors_.has_channel(*node) &&
      !should_open_channel(site, packet)) {
    if (const std::optional<Hop> hop = neighbors_.select_working_hop(site, packet.prefix.flow_id)) {
      return hop->lane.neighbor;
    }
  }
  return node;
}

bool PacketForwarder::should_open_channel(SiteId site, const Packet& packet) const {
  const size_t local_count = routes_->get_live_nodes(local_node_.site).size();
  if (local_count <= config_.max_direct_ingest_site_size) {
    return true;
  }
  // Repairs take packets to other nodes than their owner, which would connect every node to every
  // node of each linked site. So would the streams of a few slow nodes, which all nodes share.
  const GraphEdge* const edge = routes_->get_graph().find_edge(local_node_.site, site);
  const auto pair_count = static_cast<double>(local_count * routes_->get_live_nodes(site).size());
  return edge != nullptr && edge->state.load_bps >= pair_count * min_opened_channel_bps &&
         find_preferred_node(local_node_.site, packet) == local_node_;
}

std::optional<NodeId> PacketForwarder::find_preferred_node(SiteId site,
                                                           const Packet& packet) const {
  if (!packet.is_message()) {
    return routes_->find_stream_owner(site, packet.get_stream());
  }
  // Messages neither open a channel nor keep one open where a monitored one leads to the site.
  const NodeId destination = packet.prefix.destination;
  const std::span<const NodeId> monitored = routes_->get_monitored_peers();
  if (destination.site == site && std::ranges::binary_search(monitored, destination) &&
      neighbors_.is_working(destination)) {
    return destination;
  }
  // On one channel, control messages share datagrams. Chunks stay in order there, and sustain the
  // demand from which the channel's share of the link follows.
  const uint64_t flow_hash = mix_bits(pack_node_id(
      packet.traffic_class == TrafficClass::control ? local_node_ : packet.prefix.source));
  if (const std::optional<Hop> hop = neighbors_.select_working_hop(site, flow_hash)) {
    return hop->lane.neighbor;
  }
  // If the monitored nodes of the site are all dead, a channel opens to a live one.
  const std::optional<NodeId> live_node = routes_->find_stream_owner(site, StreamId{flow_hash});
  const auto peer = std::ranges::find_if(monitored, [&](NodeId node) {
    return node.site == site && (!live_node || routes_->is_node_live(node));
  });
  return peer != monitored.end() ? std::optional(*peer) : live_node;
}

PacketForwarder::RouteDelays PacketForwarder::compute_route_delays(RouteSpan route,
                                                                   Duration time_left) const {
  struct Ancestor {
    SiteId site;
    Duration delay;
  };
  // Indexed by depth. Each element is written before it is read.
  std::array<Ancestor, max_route_depth + 1> ancestors;
  ancestors[route.front().depth] = {route.front().site, 0ms};
  RouteDelays delays;
  for (const RouteEntry& entry : route.subspan(1)) {
    const Ancestor& parent = ancestors[entry.depth - 1];
    const Duration delay =
        parent.delay + routes_->find_link_delay(parent.site, entry.site).value_or(0ms);
    ancestors[entry.depth] = {entry.site, delay};
    if (entry.is_destination && delay > time_left) {
      delays.has_late_destination = true;
    } else if (entry.is_destination) {
      delays.farthest = std::max(delays.farthest, delay);
    }
  }
  return delays;
}

}  // namespace zephyr
