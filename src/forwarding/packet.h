#pragma once

#include <optional>

#include "base/message_sender.h"
#include "wire/overlay_packet.h"

namespace zephyr {

/// An overlay packet without its per-hop header.
struct Packet {
  TrafficClass traffic_class = TrafficClass::media;
  TimePoint deadline;
  /// The parsed start of `body`.
  BodyPrefix prefix;
  SharedBytes body;
  /// See `OutgoingPacket::is_duplicate`.
  bool is_duplicate = false;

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

  [[nodiscard]] bool is_message() const { return prefix.type == BodyType::message_fragment; }
  [[nodiscard]] StreamId get_stream() const { return static_cast<StreamId>(prefix.flow_id); }
};

/// How a packet reached the node that it is for.
struct Arrival {
  /// The packet is for the whole site, so a stream's owner passes it on to the receivers.
  bool is_for_site = false;
  /// Local repair moved the packet, so an upstream link or site has just failed.
  bool is_detoured = false;
  NodeId previous_hop;
  /// The sites that this node forwards the packet to; empty after an in-site hop.
  RouteTree route;
};

/// A media packet for the local node.
struct EgressPacket {
  Packet packet;
  Arrival arrival;
};

}  // namespace zephyr
