#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <map>
#include <vector>

#include "base/session_tag.h"
#include "base/timer_queue.h"
#include "forwarding/frame_orderer.h"
#include "forwarding/join_filter.h"
#include "forwarding/packet_forwarder.h"
#include "forwarding/receiver_replicas.h"
#include "wire/media_repair.pb.h"

namespace zephyr {

/// The streams of one shard that end at this node or site: in-site fan-out, grafts, ordering for
/// local viewers, and requests for source repair. `Backbone` documents the functions of the same
/// names.
class MediaEgress {
 public:
  /// The control part hears of a stream's source at most this often, unless that changes.
  static constexpr Duration source_report_interval = 200ms;

  /// The references must outlive the object.
  MediaEgress(ForwardingContext& context, PacketForwarder& forwarder)
      : context_(context), forwarder_(forwarder) {}

  /// Call it after `RouteView::update_snapshot`, before the other functions.
  void update_view(TimePoint now);

  void set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes, TimePoint now);
  void store_replica(StreamId stream, NodeList receivers, TimePoint now) {
    replicas_.store_replica(stream, std::move(receivers), now);
  }
  void start_receiving(StreamId stream, const StreamName& name, TimePoint now);
  void stop_receiving(StreamId stream, const StreamName& name);
  void end_join(StreamId stream);
  void add_graft(StreamId stream, SiteId child, TimePoint now);
  void remove_graft(StreamId stream, SiteId child);

  void prefetch_streams(std::span<const StreamId> streams) const;
  void handle_packet(const Packet& packet, const Arrival& arrival, TimePoint now);

  /// These take what is ingested at this node, without encoding it.
  void handle_local_frame(const FramePtr& frame, TimePoint now);
  void handle_local_watermark(StreamId stream, const Watermark& watermark, TimePoint now);

  /// Runs the timers, and posts the events of the streams with local viewers to the control part.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Stream {
    /// Exists while there are local viewers or grafts.
    std::unique_ptr<FrameOrderer> orderer;
    /// The name that local viewers watch; null without any.
    std::unique_ptr<const StreamName> viewer_name;
    SessionFilter session_filter;
    JoinFilter orderer_filter;
    boost::container::small_flat_map<NodeIndex, JoinFilter, 2> site_receivers;
    boost::container::flat_map<SiteId, JoinFilter> graft_children;
    /// A receiver that joins now starts after this.
    TimePoint newest_deadline = TimePoint::min();
    /// The latest packet arrived for the site, so this node owns the stream.
    bool is_site_owner = false;
    /// The site's last receiver has left. The entry remains until `newest_deadline`, while packets
    /// of the ended watch can arrive.
    bool is_draining = false;
    /// Of the latest fragment; empty before the first.
    std::optional<StreamSource> source;
    /// Set if an idle watermark has named another node than `source` since the latest fragment.
    std::optional<NodeId> idle_ingest_node;
    TimePoint next_source_report_time = TimePoint::min();
    /// The earliest entry for this stream in `timers_`.
    TimePoint wakeup = never;

    [[nodiscard]] bool accepts_session(const Epoch& epoch) const {
      return !viewer_name || session_filter.accepts_session(epoch, *viewer_name);
    }
  };

  /// `stream` is null if this node has no entry for the packet's stream.
  void feed_site_receivers(Stream* stream, const Packet& packet, const Arrival& arrival);
  void record_source(StreamId id, Stream& stream, const StreamSource& source);
  void record_fragment(Stream& stream, const Packet& packet, TimePoint now);
  void post_events();
  Stream* find_stream(StreamId stream);
  /// For a new receiver.
  Stream& open_stream(StreamId id, TimePoint now);
  /// Here or in `overflow_egress_`.
  [[nodiscard]] bool has_stream(StreamId stream) const;
  /// For a node that joins the stream now.
  [[nodiscard]] JoinFilter create_join_filter(const Stream& stream) const;
  /// Creates or destroys the orderer as needed, and releases the entry if nothing uses it.
  void update_stream_state(StreamId id, Stream& stream);
  /// Erases the entry of a draining stream, or schedules the next call.
  void drain_stream(StreamId id, Stream& stream, TimePoint now);
  void order_packet(Stream& stream, const Packet& packet, const Arrival& arrival, TimePoint now);
  void forward_to_grafts(Stream& stream, const Packet& packet, RouteSpan route, TimePoint now);
  void schedule_wakeup(StreamId id, Stream& stream);

  /// The age at which a missing frame is requested; empty if the reply could not arrive in time.
  [[nodiscard]] std::optional<Duration> find_repair_age(const Stream& stream) const;
  void request_repair(StreamId id, Stream& stream, TimePoint ingest_limit);

  ForwardingContext& context_;
  PacketForwarder& forwarder_;
  NodeId local_node_ = context_.local_node;
  std::vector<MediaEvent> events_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  TimerQueue<StreamId> timers_;
  ReceiverReplicas replicas_{context_};
  /// Orders the names whose id is in use for another name in `streams_`. Null until there is one.
  std::unique_ptr<MediaEgress> overflow_egress_;
  /// Batched by ingest node until the next `advance_time`.
  std::map<NodeId, proto::media_repair::RepairRequest> repair_requests_;
  uint64_t view_version_ = 0;
  /// Empty once the view has been stable for a while.
  std::optional<TimePoint> view_change_time_;

  uint64_t delivered_frame_count_ = 0;
  uint64_t gap_frame_count_ = 0;
  uint64_t duplicate_count_ = 0;
  uint64_t unsubscribed_count_ = 0;
  uint64_t unsubscribed_bytes_ = 0;
  uint64_t malformed_count_ = 0;
  uint64_t requested_frame_count_ = 0;
};

}  // namespace zephyr
