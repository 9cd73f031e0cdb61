#pragma once

#include <optional>
#include <span>

#include "forwarding/backbone_config.h"
#include "forwarding/peer_table.h"
#include "link/repair_budget.h"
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
                                     SharedBytes body);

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
  RouteSpan route;
};

class PacketHandler {
 public:
  virtual ~PacketHandler() = default;

  /// May send packets through the forwarder, but must not originate packets for the local node.
  virtual void handle_local_packet(const Packet& packet, const Arrival& arrival, TimePoint now) = 0;
};

/// Moves packets along their source routes and within the site, and repairs routes around failed
/// channels. It keeps no state about any route or stream.
class PacketForwarder final : public RepairHandler {
 public:
  /// The references must outlive the forwarder.
  PacketForwarder(const ForwardingConfig& config, Router& router, PeerTable& peers,
                  PacketHandler& handler);

  void handle_packet(NodeId previous_hop, const ReceivedPacket& received, TimePoint now);

  /// Originates a packet. `route` is rooted at the local site, and is not the router's memory.
  void send_along_route(RouteSpan route, const Packet& packet, TimePoint now);

  /// Sends a packet to other nodes of the local site, through a tree if they are many.
  void send_to_site_nodes(std::span<const NodeIndex> nodes, const Packet& packet, TimePoint now);

  /// Sends a packet on the channel to `neighbor`, in any state.
  void send_to_neighbor(NodeId neighbor, const Packet& packet, TimePoint now);

  void replay_pending_packets(Channel& channel, TimePoint now) override;
  void replay_retained_packets(Channel& channel, TimePoint now) override;
  void send_on_second_path(const OutgoingPacket& pending, TimePoint now) override;

  void collect_metrics(MetricsSink& sink) const;

 private:
  struct RouteDelays {
    /// To the farthest destination that the packet can still reach.
    Duration farthest{};
    bool has_late_destination = false;
  };

  /// See `OutgoingPacket`.
  struct HopOptions {
    Duration downstream_delay{};
    Duration retention{};
    bool is_replay = false;
  };

  void forward_route(RouteSpan route, const ExcludedLinks& excluded_links, const Packet& packet,
                     NodeId previous_hop, TimePoint now);
  /// `subtree` is rooted at a linked site.
  void forward_subtree(RouteSpan subtree, const ExcludedLinks& excluded_links, const Packet& packet,
                       TimePoint now);
  /// Returns true if every destination of `subtree` has been served without a failed channel.
  /// `preferred_channel` is null, new or failed.
  bool try_working_channels(const Channel* preferred_channel, RouteSpan subtree,
                            const ExcludedLinks& excluded_links, const Packet& packet,
                            TimePoint now);
  /// With `avoids_site` the detour does not pass through the root of `subtree`.
  bool try_detour(RouteSpan subtree, const ExcludedLinks& excluded_links, const Packet& packet,
                  TimePoint now, bool avoids_site = false);
  void replay_packet(const Channel& channel, const OutgoingPacket& pending, TimePoint now);
  /// Returns false if the budget has no room for a second copy of `packet`.
  bool try_charge_replay(const Packet& packet, TimePoint now);
  void deliver_to_site(const Packet& packet, const Arrival& arrival, TimePoint now);
  /// Stands in for an owner that does not respond: only the owner knows the receivers.
  void broadcast_in_site(const Packet& packet, TimePoint now);

  void send_subtree(Channel& channel, RouteSpan subtree, const ExcludedLinks& excluded_links,
                    const Packet& packet, TimePoint now);
  /// Sends `header_` and the body.
  void send_with_header(Channel* channel, const Packet& packet, const HopOptions& options,
                        TimePoint now);

  /// The node of `site` that should get `packet`.
  [[nodiscard]] std::optional<NodeId> find_preferred_node(SiteId site, const Packet& packet) const;
  /// The preferred node of a linked site, or one to which a channel is already open.
  [[nodiscard]] std::optional<NodeId> select_next_node(SiteId site, const Packet& packet) const;
  /// How long after this node has sent a packet a failure of `next_site` can be the reason that
  /// `later_site` has not got it.
  [[nodiscard]] Duration compute_retention(SiteId next_site, SiteId later_site) const;
  [[nodiscard]] RouteDelays compute_route_delays(RouteSpan route, Duration time_left) const;

  ForwardingConfig config_;
  Router& router_;
  PeerTable& peers_;
  PacketHandler& handler_;
  NodeId local_node_;
  RepairBudget replay_budget_;
  /// Reused for the header of each outgoing packet.
  Bytes header_;

  uint64_t sent_count_ = 0;
  uint64_t malformed_count_ = 0;
  uint64_t expired_count_ = 0;
  uint64_t unroutable_count_ = 0;
  uint64_t detoured_count_ = 0;
  uint64_t replayed_count_ = 0;
  uint64_t refused_replay_count_ = 0;
  uint64_t local_repair_count_ = 0;
};

}  // namespace zephyr
