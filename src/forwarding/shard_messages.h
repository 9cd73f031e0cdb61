#pragma once

#include <functional>
#include <map>
#include <variant>

#include "base/stream_name.h"
#include "forwarding/frame_orderer.h"
#include "forwarding/lane.h"
#include "forwarding/packet.h"
#include "forwarding/path_code_messages.h"
#include "link/packet.h"
#include "routing/traffic_meter.h"
#include "site/capacity_share.h"

// What the shards of a node and its control part send to each other.
namespace zephyr {

class MediaEgress;

struct LanePacket {
  LaneId lane;
  /// If the lane has failed since the sender selected it, local repair takes the packet too.
  bool expects_working_lane = false;
  OutgoingPacket packet;
};

/// Opens a lane whose packets take other lanes until it is up.
struct LaneOpening {
  LaneId lane;
};

/// Arrived at another shard's socket, because the kernel merged it with datagrams of that shard.
struct MisdirectedDatagram {
  SharedBytes bytes;
  TimePoint arrival_time;
};

/// From the lane's shard to every shard and to the control part.
struct LaneStatusChange {
  LaneId lane;
  LaneStatus status;
};

struct NeighborSettings {
  NodeId neighbor;
  /// Packets take the lanes below this index; a power of two.
  uint8_t active_lane_count = 1;
  /// The lanes from 1 to below this index stay open without traffic.
  uint8_t open_lane_count = 1;
  /// See `QueueBypass`. Also set if another node of either site has far less delay or loss.
  bool has_queue = false;

  bool operator==(const NeighborSettings&) const = default;
};

struct LaneCapacity {
  LaneId lane;
  ShareLimits limits;
  /// See `Channel::set_capacity`.
  std::optional<double> degraded_link_bps;
  bool is_link_shedding = false;

  bool operator==(const LaneCapacity&) const = default;
};

/// What every lane needs to know of the node's other lanes.
struct NodeConditions {
  /// The node has forwarded no packet for a while.
  bool is_dormant = false;
  /// Several links have overdue acknowledgements. No single failure causes that, but a stalled host
  /// or switch does, and local repair would prolong its stall.
  bool has_common_stall = false;
  /// See `NodeHealth::has_host_queue`.
  bool has_host_queue = false;
  /// See `Channel::set_probe_backoff` and `Channel::set_known_base_delay`.
  int probe_backoff = 1;
  std::map<SiteId, Duration> base_delays;
  std::map<SiteId, Duration> asymmetries;

  bool operator==(const NodeConditions&) const = default;
};

/// Makes an idle shard read the new routes.
struct RoutesChanged {};

struct EgressCommand {
  std::function<void(MediaEgress& egress, TimePoint now)> execute;
};

/// A frame that this node ingests and receives.
struct LocalFrame {
  FramePtr frame;
};

/// The shard returns it after the stream's last event.
struct ReceivingStop {
  StreamId stream{};
  StreamName name;
};

using ShardMessage =
    std::variant<LanePacket, LaneOpening, EgressPacket, MisdirectedDatagram, LaneStatusChange,
                 NeighborSettings, LaneCapacity, NodeConditions, RoutesChanged, EgressCommand,
                 LocalFrame, ReceivingStop, CodingRequest, CodedSource, CodedParity>;

struct LaneReport {
  LaneId lane;
  TimePoint time;
  bool is_probing = false;
  ChannelMeasurements measurements;
  QueueSample queue_sample;
  std::optional<BootId> session_boot_id;
  std::optional<Duration> known_base_delay;
  Duration asymmetry{};
};

/// A shard has forwarded a packet along a route.
struct TrafficNotice {
  TrafficSample sample;
};

/// How a stream's packets reach this node.
struct StreamSource {
  NodeId ingest_node;
  TimePoint arrival_time;
  /// A low estimate of the age at which packets arrive, which repaired packets hardly raise.
  Duration arrival_age{};
};

struct StreamSourceChange {
  StreamId stream{};
  /// Empty once the shard has released the stream.
  std::optional<StreamSource> source;
};

/// The arguments of `MessageSender::send_message`.
struct OutgoingMessage {
  NodeId destination;
  Service service{};
  Bytes payload;
  SendOptions options;
};

struct ReceivedMessage {
  NodeId source;
  Service service = Service::link_state;
  SharedBytes payload;
};

/// A `Packet` is a fragment of a message for this node.
using ControlMessage =
    std::variant<MediaEvent, Packet, LaneStatusChange, LaneReport, TrafficNotice,
                 StreamSourceChange, ReceivingStop, OutgoingMessage, ReceivedMessage>;

using StoragePortMessage = std::variant<Packet, LaneStatusChange, NeighborSettings>;

}  // namespace zephyr
