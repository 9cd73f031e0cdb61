#pragma once

#include <optional>
#include <span>

#include "forwarding/forwarding_context.h"
#include "forwarding/recent_id_set.h"
#include "link/channel.h"

namespace zephyr {

/// Moves packets along their source routes and within the site, and repairs routes around failed
/// channels. It keeps no state about any route or stream. Each shard and the control part have one;
/// it posts each packet to the shard of its lane or stream.
class PacketForwarder {
 public:
  /// `context` must outlive the forwarder.
  explicit PacketForwarder(ForwardingContext& context);

  void handle_packet(NodeId previous_hop, const ReceivedPacket& received, TimePoint now);

  /// Originates a packet. `route` is rooted at the local site, and is not a planner's memory.
  void send_along_route(RouteSpan route, const Packet& packet, TimePoint now);

  /// Charges the `CopyBudget` at its lowest priority, for a copy whose original may still arrive.
  bool try_charge_spare_copy(size_t bytes, TimePoint now);

  /// `route` is rooted at the local site.
  void forward_route(RouteSpan route, const ExcludedLinks& excluded_links, const Packet& packet,
                     NodeId previous_hop, TimePoint now);
  /// `subtree` is rooted at a linked site. A copy that local repair sends has no `tag`.
  void forward_subtree(RouteSpan subtree, const ExcludedLinks& excluded_links, const Packet& packet,
                       TimePoint now, const CodeTag* tag = nullptr);
  /// The same, but with a code across paths where a link of `subtree` needs one.
  void code_or_forward_subtree(RouteSpan subtree, const Packet& packet, SiteId previous_site,
                               TimePoint now);

  /// Sends a packet to other nodes of the local site, through a tree if they are many.
  void send_to_site_nodes(std::span<const NodeIndex> nodes, const Packet& packet);

  /// Sends a packet on the channel to `neighbor`, in any state. If that is a failed channel inside
  /// the site, another node relays a copy.
  void send_to_neighbor(NodeId neighbor, const Packet& packet);

  /// Sends the pending packets of a lane that has stopped working another way.
  void replay_pending_packets(const Hop& failed_hop, Channel& channel, TimePoint now);
  void replay_packet(const Hop& failed_hop, const OutgoingPacket& pending, TimePoint now);

  /// Sends the packets that a failed neighbor has acknowledged, but perhaps not passed on, to the
  /// sites beyond it.
  void replay_retained_packets(Channel& channel, TimePoint now);

  /// Sends a copy of a packet from `Channel::take_second_path_packets` around its link.
  void send_on_second_path(const OutgoingPacket& pending, TimePoint now);

  /// Sends the destinations of `packets`, from `Channel::take_shed_packets`, a watermark for each
  /// frame.
  void announce_shed_packets(const Hop& hop, std::span<const OutgoingPacket> packets,
                             TimePoint now);

  /// Call it at the end of each iteration, in place of `ShardOutbox::flush_messages`.
  void flush_packets(TimePoint now);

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
    PathCoding path_coding = PathCoding::none;
  };

  /// Counts `packet` as traffic of the node, and posts a `TrafficNotice` when one is due.
  void record_traffic(const Packet& packet, TimePoint now);
  /// Passes the packet to a `PathEncoder`.
  void request_coding(RouteSpan subtree, const CodedSegment& segment, const Packet& packet,
                      TimePoint now);
  /// Passes the packet on, or to its `PathDecoder`.
  void forward_coded_source(NodeId previous_hop, const RouteTree& route, const CodeTag& tag,
                            const Packet& packet, TimePoint now);
  /// Returns true if every destination of `subtree` has been served without a failed channel.
  /// `preferred_hop` is empty, new or failed.
  bool try_working_channels(const std::optional<Hop>& preferred_hop, RouteSpan subtree,
                            const ExcludedLinks& excluded_links, const Packet& packet,
                            TimePoint now);
  /// The same for a node that has no working channel to the root of `subtree`.
  bool try_detour_or_gateway(const LaneStatus& status, RouteSpan subtree,
                             const ExcludedLinks& excluded_links, const Packet& packet,
                             TimePoint now);
  /// Records `packet`. True for a control packet that has arrived before with the same next site
  /// and number of detours. Each suspicion along the route would otherwise double the copies.
  bool is_repeated_control_packet(const OverlayHeader& header, const Packet& packet);
  /// A working lane to a node of the local site that has a channel to `site`.
  [[nodiscard]] std::optional<Hop> select_gateway(SiteId site, const Packet& packet) const;
  /// The local node is the advertiser, and neither it nor `sender` is a gateway to the next site.
  [[nodiscard]] bool is_relay_to_gateway(NodeIndex sender, RouteSpan route) const;
  /// If `node` is a member of the local site and its `hop` has failed or is empty, sends it a copy
  /// of `packet` through another node. Returns true if the relayed packet replaces the one on
  /// `hop`, which is empty or has a queue.
  bool relay_around_failed_lane(NodeId node, const std::optional<Hop>& hop, const Packet& packet);
  /// Empty unless the lane to the local site's advertiser works.
  [[nodiscard]] std::optional<Hop> select_advertiser_hop(const Packet& packet) const;
  /// Within the budget for copies, a suspect channel also gets a packet that took an alternative.
  void copy_to_suspect_channel(const Hop& hop, RouteSpan subtree,
                               const ExcludedLinks& excluded_links, Packet packet, TimePoint now);
  /// With `avoids_site` the detour does not pass through the root of `subtree`.
  bool try_detour(RouteSpan subtree, const ExcludedLinks& excluded_links, const Packet& packet,
                  TimePoint now, bool avoids_site = false);
  /// Returns false if the budget has no room for a second copy of `packet`.
  bool try_charge_replay(const Packet& packet, TimePoint now);
  void deliver_to_site(const Packet& packet, Arrival arrival, TimePoint now);
  void deliver_locally(const Packet& packet, Arrival arrival);
  /// Sends a copy to a successor of `owner`, whose `hop` does not work, and to `owner` through a
  /// relay. Returns true if the local node is that successor.
  bool send_around_owner(NodeId owner, const std::optional<Hop>& hop, Packet packet);
  /// Sends `packet` to the first of `successors` whose lane has not failed, and returns its index.
  std::optional<NodeIndex> send_to_successor(std::span<const NodeIndex> successors,
                                             const Packet& packet);
  /// Passes the copy for a successor that has failed too on to a later one.
  void replay_to_next_successor(NodeIndex failed_successor, const Packet& packet, TimePoint now);
  void send_to_owner(const std::optional<Hop>& hop, const Packet& packet);

  void send_subtree(const Hop& hop, RouteSpan subtree, const ExcludedLinks& excluded_links,
                    const Packet& packet, TimePoint now, const CodeTag* tag = nullptr);
  /// The receiver takes the packet, and passes it to `further_nodes` of its site.
  void send_to_node(const std::optional<Hop>& hop, std::span<const NodeIndex> further_nodes,
                    const Packet& packet);
  /// Sends `header_` and the body.
  void send_with_header(const std::optional<Hop>& hop, const Packet& packet,
                        const HopOptions& options);
  [[nodiscard]] std::optional<Hop> select_hop(NodeId node, const Packet& packet) const {
    return neighbors_.select_hop(node, packet.prefix.flow_id);
  }

  /// The node of `site` that should get `packet`.
  [[nodiscard]] std::optional<NodeId> find_preferred_node(SiteId site, const Packet& packet) const;
  /// The preferred node of a linked site, or one to which a channel is already open.
  [[nodiscard]] std::optional<NodeId> select_next_node(SiteId site, const Packet& packet) const;
  /// Whether `packet` justifies a new channel to its owner in the linked `site`.
  [[nodiscard]] bool should_open_channel(SiteId site, const Packet& packet) const;
  /// How long after this node has sent a packet a failure of `next_site` can be the reason that
  /// `later_site` has not got it.
  [[nodiscard]] Duration compute_retention(SiteId next_site, SiteId later_site) const;
  [[nodiscard]] RouteDelays compute_route_delays(RouteSpan route, Duration time_left) const;

  ForwardingContext& context_;
  const ForwardingConfig& config_;
  RouteView& routes_;
  const NeighborTable& neighbors_;
  NodeId local_node_;
  /// Not yet recorded in the `CopyBudget`.
  size_t original_bytes_ = 0;
  TrafficSample traffic_sample_;
  TimePoint next_traffic_notice_time_ = TimePoint::min();
  /// See `is_repeated_control_packet`.
  RecentIdSet control_packet_hashes_;
  /// Reused for the header of each outgoing packet.
  Bytes header_;

  uint64_t sent_count_ = 0;
  uint64_t malformed_count_ = 0;
  uint64_t expired_count_ = 0;
  uint64_t unroutable_count_ = 0;
  uint64_t detoured_count_ = 0;
  uint64_t relayed_count_ = 0;
  uint64_t replayed_count_ = 0;
  uint64_t refused_replay_count_ = 0;
  uint64_t local_repair_count_ = 0;
};

}  // namespace zephyr
