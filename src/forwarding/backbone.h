#pragma once

#include <memory>
#include <span>

#include "base/digest.h"
#include "base/frame.h"
#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/site_set.h"
#include "base/stream_name.h"
#include "base/watermark.h"
#include "forwarding/backbone_config.h"
#include "forwarding/session_end.h"
#include "forwarding/shard.h"
#include "forwarding/shard_host.h"
#include "routing/overload_controller.h"
#include "routing/router.h"
#include "topology/network_view.h"
#include "wire/datagram.h"

namespace zephyr {

class StoragePort;

inline Digest derive_link_secret(ByteSpan cluster_secret) {
  return derive_key(cluster_secret, "link");
}

struct BackboneIdentity {
  NodeId local_node;
  BootId boot_id{};
  /// The result of `derive_link_secret`.
  Digest link_secret{};
  uint64_t seed = 0;
};

/// Called only from `Backbone::advance_time`. An implementation may call any function of the
/// backbone other than `advance_time`.
class BackboneListener {
 public:
  virtual ~BackboneListener() = default;

  /// For every service from `Service::directory` on.
  virtual void handle_message(NodeId source, Service service, ByteSpan payload, TimePoint now) = 0;

  /// Between `start_receiving` and `stop_receiving`, a stream's frames and gaps come in
  /// `(epoch, sequence)` order, and cover each sequence number of an epoch exactly once.
  virtual void handle_frame(const FramePtr& frame, TimePoint now) = 0;
  virtual void handle_gap(const Gap& gap, TimePoint now) = 0;
  /// The session sends no frames, and each of its earlier frames or gaps has been handled.
  virtual void handle_watermark(const ReceivedWatermark& received) = 0;
  /// A hint that an event of each of `streams` follows.
  virtual void prefetch_streams(std::span<const StreamId> /*streams*/) const {}

  /// `NetworkView::get_version` has risen.
  virtual void handle_network_change(TimePoint now) = 0;
};

/// One node's part of the overlay: its channels, its router, and the media and message paths over
/// them. Sans-I/O; docs/internals/forwarding.md describes the protocol.
///
/// The channels, transit and egress belong to the shards, which any thread may run. The functions
/// of this class are the control part, and belong to one thread. In each iteration that passes in
/// its frames and messages, and then calls `advance_time`, which alone calls the listener.
class Backbone final : public MessageSender {
 public:
  /// `host` and `listener` must outlive the backbone.
  Backbone(const BackboneConfig& config, Topology topology, const BackboneIdentity& identity,
           ShardHost& host, BackboneListener& listener, TimePoint now);
  ~Backbone() override;

  /// `index` is below `config.shards.shard_count`.
  [[nodiscard]] Shard& get_shard(ShardIndex index) const;
  [[nodiscard]] size_t get_shard_count() const;
  [[nodiscard]] StoragePort& get_storage_port() const;

  /// Passes the packets and commands of the calls so far to the shards, as `advance_time` does.
  void flush_packets(TimePoint now);
  void advance_time(TimePoint now);
  /// In the past while there are packets to pass on or listener calls to make.
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// `topology` must contain the local node.
  void set_topology(Topology topology, TimePoint now);
  void set_local_status(const NodeStatus& status, TimePoint now);
  /// See `OverloadController::record_load`.
  void record_load(const NodeLoad& load, TimePoint now);

  void send_message(NodeId destination, Service service, Bytes payload, const SendOptions& options,
                    TimePoint now) override;

  /// At the ingest node: until `finish_sending`, the destinations get watermarks while the session
  /// sends no frames. `send_frame` implies it.
  void start_sending(StreamId stream, const Epoch& epoch, TimePoint now);
  /// The session has ingested a frame that may not be sent yet, so it is not idle.
  void record_held_frame(StreamId stream, const Epoch& epoch);
  /// The frames before `end` that `send_frame` has not had are lost; the next watermark skips them.
  void skip_frames(StreamId stream, const Epoch& epoch, FrameSequence end, TimePoint now);
  /// While `is_delayed`, any session may have frames that have not been passed in, so none is idle.
  void set_input_delayed(bool is_delayed);

  /// At the ingest node: sends a frame to the stream's destinations and to this node's viewers.
  /// Expired frames and skipped sequence numbers become gaps. A frame of an older epoch, or one
  /// that repeats a sequence number, is ignored.
  void send_frame(const FramePtr& frame, bool prefers_low_delay, TimePoint now);
  /// Starts loading what `send_frame` reads for `streams` into the cache.
  void prefetch_ingest_streams(std::span<const StreamId> streams) const;

  /// At the ingest node: announces the session's last sequence number, so that viewers learn of a
  /// loss at the very end, and releases the state of `send_frame` after the last repetition.
  void finish_sending(StreamId stream, const SessionEnd& end, TimePoint now);

  /// At the ingest node; may precede the first frame. `sites` includes the local site if another
  /// of its nodes has viewers. An added site gets the recent frames that can still meet their
  /// deadline, unless it is one of `fetching_sites`, which get them as reference frames. An empty
  /// set releases the state.
  void set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience, TimePoint now,
                        const SiteSet& fetching_sites = {});
  /// At the ingest node; see `Router::try_admit_keyframe`.
  bool try_admit_keyframe(StreamId stream, TimePoint now);

  /// At the stream's owner node: the nodes of the site that get its packets. The local node's own
  /// index is ignored. An empty list releases the state.
  void set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes);

  /// At a node with viewers. Both are idempotent. The sessions of each `name` with the id `stream`
  /// are ordered apart; the empty name gets only sessions without a tag.
  void start_receiving(StreamId stream, TimePoint now, const StreamName& name = {});
  void stop_receiving(StreamId stream, const StreamName& name = {});
  /// At a node with viewers: the source of the stream's latest fragment.
  [[nodiscard]] std::optional<NodeId> find_ingest_node(StreamId stream) const;

  /// At the stream's owner node: forwards the first copy of each packet to `child` too, until
  /// `remove_graft`. Returns false unless packets currently arrive here from another site, early
  /// enough to reach `child` within the deadline.
  bool try_add_graft(StreamId stream, SiteId child, TimePoint now);
  void remove_graft(StreamId stream, SiteId child);
  /// See `FrameOrderer::end_join`.
  void end_join(StreamId stream);

  [[nodiscard]] const NetworkView& get_network_view() const;
  [[nodiscard]] const Router& get_router() const;

  /// Empty unless a channel to `node` is open.
  [[nodiscard]] std::optional<ChannelState> find_channel_state(NodeId node) const;

  /// The current tree of a stream that is ingested here; otherwise empty.
  [[nodiscard]] RouteTree get_stream_tree(StreamId stream) const;

  /// Per-stream entries of the ingest and egress tables; 0 at a node that only forwards.
  [[nodiscard]] size_t get_stream_state_count() const;

  [[nodiscard]] const OverloadController& get_overload() const;

  /// Without the metrics of the shards and the storage port.
  void collect_metrics(MetricsSink& sink) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zephyr
