#pragma once

#include <optional>

#include "base/message_sender.h"
#include "link/packet.h"
#include "wire/overlay_packet.h"

namespace zephyr {

/// Set in the ids of the messages that a `StoragePort` sends, and in no others.
inline constexpr uint64_t storage_port_id_flag = uint64_t{1} << 63;

/// An overlay packet without its per-hop header.
struct Packet {
  TrafficClass traffic_class = TrafficClass::media;
  TimePoint deadline;
  /// The parsed start of `body`.
  BodyPrefix prefix;
  SharedBytes body;
  /// See `OutgoingPacket::is_duplicate`.
  bool is_duplicate = false;
  /// Another node of the site has chosen this one as its gateway, so no further one is tried.
  bool is_at_gateway = false;
  /// Of a frame fragment, unless it has passed a node of release 0.3.1 or was recovered by a code
  /// across paths.
  std::optional<AudienceRank> audience_rank;

  /// Empty if `body` is malformed.
  static std::optional<Packet> parse(TrafficClass traffic_class, TimePoint deadline,
                                     SharedBytes body) {
    ByteReader reader(body.get_span());
    const BodyPrefix prefix = read_body_prefix(reader);
    if (!reader.is_valid()) {
      return std::nullopt;
    }
    return Packet{traffic_class, deadline, prefix, std::move(body)};
  }

  /// Parity is routed like a message.
  [[nodiscard]] bool is_message() const { return prefix.has_destination(); }
  [[nodiscard]] bool is_parity() const { return prefix.type == BodyType::parity; }
  /// For a message: the `StoragePort` reassembles it, and not the control part.
  [[nodiscard]] bool is_for_storage_port() const {
    return traffic_class == TrafficClass::storage && (prefix.flow_id & storage_port_id_flag) != 0;
  }
  [[nodiscard]] StreamId get_stream() const { return static_cast<StreamId>(prefix.flow_id); }
};

/// For a packet that `PacketForwarder` has passed to a channel.
inline std::pair<OverlayHeader, Packet> parse_pending_packet(const OutgoingPacket& pending) {
  ByteReader reader(pending.header);
  OverlayHeader header = read_overlay_header(reader);
  Packet packet = *Packet::parse(pending.traffic_class, pending.deadline, pending.payload);
  packet.audience_rank = header.audience_rank;
  return {std::move(header), std::move(packet)};
}

/// How a packet reached the node that it is for.
struct Arrival {
  /// The packet is for the whole site, so a stream's owner passes it on to the receivers.
  bool is_for_site = false;
  /// Local repair moved the packet, so an upstream link or site has just failed.
  bool is_detoured = false;
  NodeId previous_hop;
  /// The sites that this node forwards the packet to; empty after an in-site hop.
  RouteTree route;
  /// The stream's owner may not get the packet, so this node also serves the receivers of its
  /// `ReceiverReplicas`.
  bool replaces_owner = false;
};

/// A media packet for the local node.
struct EgressPacket {
  Packet packet;
  Arrival arrival;
};

}  // namespace zephyr
