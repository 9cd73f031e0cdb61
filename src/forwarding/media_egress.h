#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <map>
#include <queue>
#include <vector>

#include "forwarding/frame_orderer.h"
#include "forwarding/packet_forwarder.h"
#include "wire/media_repair.pb.h"

namespace zephyr {

/// The streams that end at this node or site: in-site fan-out, grafts, ordering for local viewers,
/// and requests for source repair. `Backbone` documents the functions of the same names.
class MediaEgress {
 public:
  /// The references must outlive the object.
  MediaEgress(const ForwardingConfig& config, Router& router, PacketForwarder& forwarder,
              MessageSender& sender);

  void set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes);
  /// Returns false if the node was already receiving the stream.
  bool start_receiving(StreamId stream);
  void stop_receiving(StreamId stream);
  bool try_add_graft(StreamId stream, SiteId child, TimePoint now);
  void remove_graft(StreamId stream, SiteId child);

  /// Queues the packet until `advance_time`, or until a prefetch group is full.
  void handle_packet(const Packet& packet, const Arrival& arrival, TimePoint now);

  /// These take what is ingested at this node, without encoding it.
  void handle_local_frame(const FramePtr& frame, TimePoint now);
  void handle_local_watermark(StreamId stream, const Watermark& watermark, TimePoint now);

  /// Calls `handle_event` with the pending events of the streams that have local viewers.
  /// `handle_event` may call any function other than this one. `prefetch_stream` first gets the
  /// stream of each event.
  void dispatch_events(absl::FunctionRef<void(StreamId)> prefetch_stream,
                       absl::FunctionRef<void(const MediaEvent&)> handle_event);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  [[nodiscard]] std::optional<NodeId> find_ingest_node(StreamId stream) const;
  [[nodiscard]] size_t get_stream_count() const { return streams_.size(); }
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// Withholds the packets that are older than a receiver's join. One of them, such as a
  /// retransmission, would start the receiver before the frames that passed ahead of its join,
  /// which it would then take for lost.
  struct JoinFilter {
    [[nodiscard]] bool accepts_packet(const Packet& packet) const;

    TimePoint first_deadline = TimePoint::min();
  };

  struct Stream {
    /// Exists while there are local viewers or grafts.
    std::unique_ptr<FrameOrderer> orderer;
    bool has_local_viewers = false;
    JoinFilter orderer_filter;
    boost::container::small_flat_map<NodeIndex, JoinFilter, 2> site_receivers;
    boost::container::flat_map<SiteId, JoinFilter> graft_children;
    TimePoint newest_deadline = TimePoint::min();
    /// Of the latest fragment; `last_arrival` is empty before the first.
    NodeId ingest_node;
    std::optional<TimePoint> last_arrival;
    /// A low estimate of the age at which packets arrive, which repaired packets hardly raise.
    Duration arrival_age{};
    /// The earliest entry for this stream in `timers_`.
    TimePoint wakeup = never;
  };
  using Timer = std::pair<TimePoint, StreamId>;

  struct QueuedPacket {
    Packet packet;
    /// `arrival.route` is no longer valid; `route` is its copy.
    Arrival arrival;
    RouteTree route;
  };

  void process_queued_packets(TimePoint now);
  void process_packet(const Packet& packet, const Arrival& arrival, TimePoint now);
  Stream* find_stream(StreamId stream);
  /// For a node that joins the stream now.
  [[nodiscard]] JoinFilter create_join_filter(const Stream& stream) const;
  /// Creates or destroys the orderer as needed, and erases the entry if nothing uses it.
  void update_stream_state(StreamId id, Stream& stream);
  void order_packet(Stream& stream, const Packet& packet, const Arrival& arrival, TimePoint now);
  void forward_to_grafts(const Stream& stream, const Packet& packet, RouteSpan route,
                         TimePoint now);
  void schedule_wakeup(StreamId id, Stream& stream);

  /// The age at which a missing frame is requested; empty if the reply could not arrive in time.
  [[nodiscard]] std::optional<Duration> find_repair_age(const Stream& stream) const;
  void request_repair(StreamId id, Stream& stream, TimePoint ingest_limit);

  ForwardingConfig config_;
  Router& router_;
  PacketForwarder& forwarder_;
  MessageSender& sender_;
  NodeId local_node_;
  std::vector<QueuedPacket> queued_packets_;
  std::vector<MediaEvent> events_;
  /// The events that `dispatch_events` is working through.
  std::vector<MediaEvent> dispatched_events_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  /// Batched by ingest node until the next `advance_time`.
  std::map<NodeId, proto::media_repair::RepairRequest> repair_requests_;
  uint64_t view_version_ = 0;
  /// Empty once the view has been stable for a while.
  std::optional<TimePoint> view_change_time_;

  uint64_t delivered_frame_count_ = 0;
  uint64_t gap_frame_count_ = 0;
  uint64_t duplicate_count_ = 0;
  uint64_t unsubscribed_count_ = 0;
  uint64_t malformed_count_ = 0;
  uint64_t requested_frame_count_ = 0;
};

}  // namespace zephyr
