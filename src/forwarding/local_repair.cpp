#include <ranges>

#include "forwarding/packet_forwarder.h"

// The functions of `PacketForwarder` that move packets around a failed or lossy channel.
namespace zephyr {
namespace {

/// A neighbor may hold the only copy of a packet for one round trip of its next link and a feedback
/// delay. Its failure is suspected one round trip of this link and a timeout later.
constexpr Duration retention_margin = 120ms;
/// The retained packets of this last span include those that awaited parity or a retransmission on
/// a short link, and keep their priority. Nearly all older ones have arrived, and yield to media.
constexpr Duration urgent_replay_span = 60ms;

}  // namespace

void PacketForwarder::replay_pending_packets(const Hop& failed_hop, Channel& channel,
                                             TimePoint now) {
  if (!config_.enable_local_repair) {
    return;
  }
  ++local_repair_count_;
  for (const OutgoingPacket& pending : channel.copy_pending_packets(now)) {
    replay_packet(failed_hop, pending, now);
  }
}

void PacketForwarder::replay_retained_packets(Channel& channel, TimePoint now) {
  const SiteId failed_site = channel.get_neighbor().site;
  // In a mass reroute these copies would take processor time from packets that are surely lost.
  if (failed_site != local_node_.site && !routes_.get_planner().has_detour_capacity(failed_site)) {
    return;
  }
  // Newest first: parity or a retransmission has most likely repaired a loss of the older ones.
  const std::vector<RetainedPacket> packets = channel.take_retained_packets(now);
  for (const RetainedPacket& retained : std::views::reverse(packets)) {
    auto [header, packet] = parse_pending_packet(retained.packet);
    SiteSet sites;
    visit_children(header.route, [&](RouteSpan child) {
      if (retained.age <= compute_retention(failed_site, child.front().site)) {
        sites |= collect_destinations(child);
      }
    });
    if (sites.empty()) {
      continue;
    }
    header.route = prune_route(header.route, sites);
    if (retained.age > packets.back().age + urgent_replay_span) {
      packet.traffic_class = TrafficClass::storage;
    }
    if (!try_charge_replay(packet, now)) {
      return;
    }
    if (failed_site == local_node_.site) {
      forward_route(header.route, header.excluded_links, packet, local_node_, now);
      continue;
    }
    const std::optional<Hop> sibling =
        neighbors_.select_working_hop(failed_site, packet.prefix.flow_id);
    if (!try_detour(header.route, header.excluded_links, packet, now, true) && sibling) {
      send_subtree(*sibling, header.route, header.excluded_links, packet, now);
    }
  }
}

void PacketForwarder::send_on_second_path(const OutgoingPacket& pending, TimePoint now) {
  const auto [header, packet] = parse_pending_packet(pending);
  if (config_.enable_second_path && header.mode == ForwardingMode::route &&
      header.route.front().site != local_node_.site && try_charge_replay(packet, now)) {
    try_detour(header.route, header.excluded_links, packet, now);
  }
}

bool PacketForwarder::try_working_channels(const std::optional<Hop>& preferred_hop,
                                           RouteSpan subtree, const ExcludedLinks& excluded_links,
                                           const Packet& packet, TimePoint now) {
  // Any node of the next site can forward the packet, and hand it to the right node there.
  const std::optional<Hop> sibling =
      neighbors_.select_working_hop(subtree.front().site, packet.prefix.flow_id);
  // A sibling that is idle notices a failure of the whole link one round trip later.
  const LaneStatus status = preferred_hop ? preferred_hop->status : LaneStatus{};
  if (!sibling && (status.state != ChannelState::up || status.has_neighbor_queue)) {
    return try_detour_or_gateway(status, subtree, excluded_links, packet, now);
  }
  const bool has_failed =
      status.had_session && (status.state != ChannelState::up || !status.has_neighbor_queue);
  // A channel that is up has failed by its loss, which its siblings share.
  const bool is_lossy = has_failed && status.state == ChannelState::up;
  // A lossy link delivers more than a full detour.
  if (is_lossy &&
      !routes_.get_planner().has_spare_capacity_for(subtree.front().site, packet.prefix.flow_id)) {
    return false;
  }
  const bool is_detoured =
      (!sibling || is_lossy || (has_failed && try_charge_replay(packet, now))) &&
      try_detour(subtree, excluded_links, packet, now);
  if (!sibling || (is_detoured && is_lossy)) {
    return is_detoured;
  }
  Packet copy = packet;
  copy.is_duplicate = is_detoured;
  send_subtree(*sibling, subtree, excluded_links, copy, now);
  return true;
}

bool PacketForwarder::try_detour_or_gateway(const LaneStatus& status, RouteSpan subtree,
                                            const ExcludedLinks& excluded_links,
                                            const Packet& packet, TimePoint now) {
  const std::optional<Hop> gateway = select_gateway(subtree.front().site, packet);
  // The gateway may not have noticed yet that the whole link has failed.
  const bool is_suspect = status.state == ChannelState::suspect;
  const bool is_detoured = (!gateway || is_suspect ||
                            (status.state != ChannelState::up && status.had_session &&
                             excluded_links.empty() && try_charge_replay(packet, now))) &&
                           try_detour(subtree, excluded_links, packet, now);
  if (!gateway || (is_detoured && is_suspect)) {
    return is_detoured;
  }
  RouteTree route{{.site = local_node_.site}};
  for (RouteEntry entry : subtree) {
    entry.depth = entry.depth - subtree.front().depth + 1;
    route.push_back(entry);
  }
  Packet copy = packet;
  copy.is_duplicate = is_detoured;
  ++relayed_count_;
  send_subtree(*gateway, route, excluded_links, copy, now);
  return true;
}

std::optional<Hop> PacketForwarder::select_gateway(SiteId site, const Packet& packet) const {
  const auto gateways = routes_->get_gateways().find(site);
  if (!config_.enable_local_repair || packet.is_at_gateway ||
      gateways == routes_->get_gateways().end()) {
    return std::nullopt;
  }
  NodeList candidates;
  for (const NodeIndex index : routes_->get_live_nodes(local_node_.site)) {
    if (gateways->second[index] && neighbors_.is_working({local_node_.site, index})) {
      candidates.push_back(index);
    }
  }
  if (!candidates.empty()) {
    return select_hop({local_node_.site, candidates[packet.prefix.flow_id % candidates.size()]},
                      packet);
  }
  // The advertiser also reaches the gateways to which this node has no channel.
  const GraphEdge* const edge = routes_->get_graph().find_edge(local_node_.site, site);
  return edge != nullptr && edge->is_usable && !gateways->second[local_node_.index]
             ? select_advertiser_hop(packet)
             : std::nullopt;
}

bool PacketForwarder::is_relay_to_gateway(NodeIndex sender, RouteSpan route) const {
  if (route.size() < 2 || routes_->find_advertiser() != local_node_.index) {
    return false;
  }
  // A packet that a gateway returns is not relayed again, so it cannot loop.
  const auto gateways = routes_->get_gateways().find(route[1].site);
  return gateways != routes_->get_gateways().end() && !gateways->second[sender] &&
         !gateways->second[local_node_.index];
}

std::optional<Hop> PacketForwarder::select_advertiser_hop(const Packet& packet) const {
  const std::optional<NodeIndex> advertiser = routes_->find_advertiser();
  return advertiser && neighbors_.is_working({local_node_.site, *advertiser})
             ? select_hop({local_node_.site, *advertiser}, packet)
             : std::nullopt;
}

bool PacketForwarder::relay_around_failed_lane(NodeId node, const std::optional<Hop>& hop,
                                               const Packet& packet) {
  if ((hop && hop->status.state == ChannelState::up && !hop->status.has_neighbor_queue) ||
      !config_.enable_local_repair || node.site != local_node_.site || node == local_node_ ||
      !std::ranges::binary_search(routes_->get_site_members(), node.index)) {
    return false;
  }
  // The delay of a slow node is in its host, so a relay would only add traffic.
  if (hop && hop->status.state != ChannelState::down && routes_->is_node_bypassed(node)) {
    return false;
  }
  // The advertiser has a channel to every live node, unless this lane is one of its own.
  std::optional<Hop> relay = select_advertiser_hop(packet);
  if (!relay) {
    relay = neighbors_.select_working_hop(local_node_.site, packet.prefix.flow_id);
  }
  if (!relay || relay->lane.neighbor == node) {
    return false;
  }
  // The queue may be in the neighbor's host, and a second copy would lengthen it.
  const bool replaces_lane = !hop || hop->status.state == ChannelState::up;
  header_.clear();
  ByteWriter writer(header_);
  write_relay_header(writer, node.index);
  Packet copy = packet;
  copy.is_duplicate |= !replaces_lane;
  ++relayed_count_;
  send_with_header(relay, copy, {});
  return replaces_lane;
}

// A burst of lost reports also causes a suspicion, and a detour can take far longer than the link.
void PacketForwarder::copy_to_suspect_channel(const Hop& hop, RouteSpan subtree,
                                              const ExcludedLinks& excluded_links, Packet packet,
                                              TimePoint now) {
  if (hop.status.state == ChannelState::suspect && packet.traffic_class == TrafficClass::media &&
      try_charge_spare_copy(packet.body.size(), now)) {
    packet.is_duplicate = true;
    send_subtree(hop, subtree, excluded_links, packet, now);
  }
}

bool PacketForwarder::try_detour(RouteSpan subtree, const ExcludedLinks& excluded_links,
                                 const Packet& packet, TimePoint now, bool avoids_site) {
  if (!config_.enable_local_repair || excluded_links.size() == max_detour_count ||
      packet.deadline <= now) {
    return false;
  }
  ExcludedLinks all_excluded_links = excluded_links;
  all_excluded_links.push_back({local_node_.site, subtree.front().site});
  const SiteSet destinations = collect_destinations(subtree);
  const Duration time_left = packet.deadline - now;
  ExcludedLinks search_exclusions = all_excluded_links;
  if (avoids_site) {
    // The router takes a site at the end of two excluded links for failed.
    search_exclusions.push_back(search_exclusions.back());
  }
  const RouteSpan cached_detour = routes_.get_planner().find_detour(
      destinations, search_exclusions, packet.prefix.flow_id, time_left);
  if (cached_detour.empty()) {
    return false;
  }
  const RouteDelays delays = compute_route_delays(cached_detour, time_left);
  // The caller would send a further copy, and so would each node that finds this one late.
  if (delays.has_late_destination && delays.farthest == 0us) {
    return false;
  }
  const RouteTree detour(cached_detour.begin(), cached_detour.end());
  ++detoured_count_;
  visit_children(detour,
                 [&](RouteSpan child) { forward_subtree(child, all_excluded_links, packet, now); });
  return collect_destinations(detour) == destinations && !delays.has_late_destination;
}

void PacketForwarder::replay_packet(const Hop& failed_hop, const OutgoingPacket& pending,
                                    TimePoint now) {
  auto [header, packet] = parse_pending_packet(pending);
  if (config_.enable_local_repair && pending.is_duplicate &&
      header.mode == ForwardingMode::site_owner && failed_hop.status.state != ChannelState::up) {
    packet.is_duplicate = true;
    replay_to_next_successor(failed_hop.lane.neighbor.index, packet, now);
    return;
  }
  if (!config_.enable_local_repair || pending.is_duplicate || !try_charge_replay(packet, now)) {
    return;
  }
  // Such a replay makes several copies, which further suspicions would multiply.
  packet.is_duplicate = header.mode != ForwardingMode::route;
  if (header.is_relayed) {
    for (const NodeIndex index : header.nodes) {
      send_to_node(select_hop({local_node_.site, index}, packet), {}, packet);
    }
  } else if (header.mode == ForwardingMode::nodes) {
    send_to_site_nodes(header.nodes, packet);
    relay_around_failed_lane(failed_hop.lane.neighbor, failed_hop, packet);
  } else if (header.mode == ForwardingMode::site_owner) {
    if (send_around_owner(failed_hop.lane.neighbor, failed_hop, packet)) {
      deliver_locally(packet,
                      {.is_for_site = true, .previous_hop = local_node_, .replaces_owner = true});
    }
  } else if (failed_hop.lane.neighbor.site == local_node_.site) {
    forward_route(header.route, header.excluded_links, packet, local_node_, now);
  } else {
    try_working_channels(failed_hop, header.route, header.excluded_links, packet, now);
  }
}

bool PacketForwarder::try_charge_spare_copy(size_t bytes, TimePoint now) {
  return context_.exchange.copy_budget.try_charge_copy(bytes, TrafficClass::storage, now);
}

bool PacketForwarder::try_charge_replay(const Packet& packet, TimePoint now) {
  if (!context_.exchange.copy_budget.try_charge_copy(packet.body.size(), packet.traffic_class,
                                                     now)) {
    ++refused_replay_count_;
    return false;
  }
  ++replayed_count_;
  return true;
}

bool PacketForwarder::send_around_owner(NodeId owner, const std::optional<Hop>& hop,
                                        Packet packet) {
  packet.is_duplicate = true;
  // A relayed packet serves the owner alone. The advertiser passes this one on for the whole site.
  const std::optional<Hop> advertiser = select_advertiser_hop(packet);
  if ((!hop || hop->status.state == ChannelState::down) && advertiser && !packet.is_at_gateway) {
    ++relayed_count_;
    header_.clear();
    ByteWriter writer(header_);
    write_route_header(writer, RouteTree{{.site = local_node_.site, .is_destination = true}}, {});
    send_with_header(advertiser, packet, {});
  } else if (!hop || hop->status.state != ChannelState::up) {
    relay_around_failed_lane(owner, hop, packet);
  }
  const Successors successors = routes_->list_successors(owner.index, packet.get_stream());
  const std::optional<NodeIndex> successor = send_to_successor(successors, packet);
  // The suspicion of the successors may prove false.
  if (!successor && !successors.empty()) {
    send_to_owner(select_hop({local_node_.site, successors.front()}, packet), packet);
  }
  return successor == local_node_.index;
}

std::optional<NodeIndex> PacketForwarder::send_to_successor(std::span<const NodeIndex> successors,
                                                            const Packet& packet) {
  for (const NodeIndex index : successors) {
    if (index == local_node_.index) {
      return index;
    }
    const std::optional<Hop> hop = select_hop({local_node_.site, index}, packet);
    if (hop && (hop->status.state == ChannelState::up || !hop->status.had_session)) {
      send_to_owner(hop, packet);
      return index;
    }
  }
  return std::nullopt;
}

void PacketForwarder::replay_to_next_successor(NodeIndex failed_successor, const Packet& packet,
                                               TimePoint now) {
  const NodeId owner = find_preferred_node(local_node_.site, packet).value_or(local_node_);
  Successors nodes = routes_->list_successors(owner.index, packet.get_stream());
  // The site may have replaced the owner since the copy was sent.
  nodes.insert(nodes.begin(), owner.index);
  // Each replay skips the earlier nodes, so that alternating suspicions cannot repeat it.
  if (const auto failed = std::ranges::find(nodes, failed_successor); failed != nodes.end()) {
    nodes.erase(nodes.begin(), std::next(failed));
  }
  if (!nodes.empty() && try_charge_replay(packet, now) &&
      send_to_successor(nodes, packet) == local_node_.index) {
    deliver_locally(packet,
                    {.is_for_site = true, .previous_hop = local_node_, .replaces_owner = true});
  }
}

Duration PacketForwarder::compute_retention(SiteId next_site, SiteId later_site) const {
  return 2 * (routes_->find_link_delay(local_node_.site, next_site).value_or(0ms) +
              routes_->find_link_delay(next_site, later_site).value_or(0ms)) +
         retention_margin;
}

}  // namespace zephyr
