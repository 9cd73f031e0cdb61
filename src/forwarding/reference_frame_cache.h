#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/group_of_pictures.h"
#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/stream_map.h"
#include "base/token_bucket.h"
#include "forwarding/reference_frame_fetch.h"

namespace zephyr {

/// What a `ReferenceFrameCache` needs from the rest of its node.
class ReferenceFrameHost {
 public:
  virtual ~ReferenceFrameHost() = default;

  /// Adds this node's request to its watch of `name`.
  virtual void request_reference_frames(const StreamName& name, TimePoint now) = 0;
  /// Empty until a packet of `stream` has arrived.
  [[nodiscard]] virtual std::optional<NodeId> find_ingest_node(StreamId stream) const = 0;
  /// `frames` range from the latest keyframe through the last delivered frame.
  virtual void handle_reference_frames(std::vector<FramePtr> frames) = 0;
};

/// Keeps the current group of pictures of each stream that the node ingests or receives, fetches
/// the part that the node lacks, and serves the fetches of other nodes. Viewers decode these frames
/// without presenting them, and so need not wait for a keyframe. Sans-I/O; see
/// docs/internals/joins.md.
class ReferenceFrameCache {
 public:
  /// Of a fetch, from the last call of `request_frames`.
  static constexpr Duration fetch_lifetime = 3s;
  static constexpr Duration keyframe_fetch_lifetime = 2s;
  /// From the first live frame of a fetch to a request at the ingest node, and between those.
  static constexpr Duration request_interval = 500ms;
  /// A node replies with twice this at once, and then at this rate.
  static constexpr size_t reply_bytes_per_second = size_t{64} << 20;
  /// Further nodes that wait for one stream are left to their requests at the ingest node.
  static constexpr size_t max_waiting_node_count = 256;

  /// The references must outlive the object. Beyond `max_payload_bytes` in all groups together, a
  /// growing group is released until its next keyframe.
  ReferenceFrameCache(NodeId local_node, MessageSender& sender, ReferenceFrameHost& host,
                      size_t max_payload_bytes = size_t{2} << 30)
      : local_node_(local_node),
        sender_(sender),
        host_(host),
        max_payload_bytes_(max_payload_bytes) {}

  /// These start loading what `handle_ingested_frame` and `handle_delivered_frame` read.
  void prefetch_ingested_groups(std::span<const StreamId> streams) const;
  void prefetch_received_groups(std::span<const StreamId> streams) const;

  void handle_ingested_frame(const FramePtr& frame);
  void finish_session(StreamId stream, const Epoch& epoch);

  void start_receiving(const StreamName& name) { received_streams_.add_value(name); }
  void stop_receiving(const StreamName& name);
  /// Call it after the workers have got `frame`.
  void handle_delivered_frame(const FramePtr& frame, TimePoint now);
  /// Releases the group of an earlier session.
  void handle_delivered_gap(const Gap& gap);

  /// Returns the frames from the latest keyframe through the last delivered one. If one is missing,
  /// returns none and fetches them: along the watch tree or, if `is_urgent`, from the ingest node.
  std::span<const FramePtr> request_frames(const StreamName& name, bool is_urgent, TimePoint now);
  /// Returns the latest keyframe, even if no frame follows it or its group exceeds the limits. Only
  /// the ingest node knows that no later one was lost, so any other returns null and fetches it for
  /// the calls within `keyframe_fetch_lifetime`.
  FramePtr request_latest_keyframe(const StreamName& name, TimePoint now);
  /// Makes `holder`, which ingests or receives `stream`, send its group to `requester`.
  void delegate_request(StreamId stream, NodeId holder, NodeId requester, TimePoint now);
  /// Returns false if this node has no group of a session of `stream` that it ingests.
  bool try_send_ingested_frames(StreamId stream, NodeId requester, TimePoint now);

  /// Receives `Service::reference_frames`.
  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  void collect_metrics(MetricsSink& sink) const;

 private:
  using Message = proto::reference_frames::Message;

  struct Fetch {
    TimePoint expiry_time;
    /// `never` until the first live frame.
    TimePoint next_request_time = never;
    ReferenceFrameFetch content;
    /// The nodes that get the group when it is complete.
    std::vector<NodeId> waiting_nodes;
  };

  /// One request of `request_latest_keyframe`, and its reply.
  struct KeyframeFetch {
    NodeId ingest_node;
    TimePoint expiry_time;
    ReferenceFrameFetch content;
  };

  struct ReceivedStream {
    StreamName name;
    GroupOfPictures group;
    std::unique_ptr<Fetch> fetch;
    std::unique_ptr<KeyframeFetch> keyframe_fetch;
    /// By requester: the requests that end beyond `group`. A requester's live frames can be ahead
    /// of this node's, which wait for a retransmission.
    std::vector<std::pair<NodeId, Message>> deferred_requests;
  };

  void append_frame(GroupOfPictures& group, const FramePtr& frame);
  void release_frames(GroupOfPictures& group);
  Fetch& start_fetch(ReceivedStream& stream, bool is_urgent, TimePoint now);
  /// Completes the fetch of `stream`, or sends the request that is due.
  void advance_fetch(ReceivedStream& stream, TimePoint now);
  void send_request(NodeId holder, const Message& request, TimePoint now);
  void handle_request(NodeId requester, const Message& request, TimePoint now);
  void answer_deferred_requests(ReceivedStream& stream, TimePoint now);
  /// Sends the part of `group` that `request` names. Returns false if that is empty or refused.
  bool try_send_reply(std::span<const FramePtr> group, const Message& request, NodeId requester,
                      TimePoint now);

  NodeId local_node_;
  MessageSender& sender_;
  ReferenceFrameHost& host_;
  size_t max_payload_bytes_;
  absl::flat_hash_map<StreamId, GroupOfPictures> ingested_groups_;
  absl::flat_hash_map<StreamId, FramePtr> ingested_keyframes_;
  StreamMap<ReceivedStream, &ReceivedStream::name> received_streams_;
  size_t payload_bytes_ = 0;
  TokenBucket reply_budget_;

  uint64_t fetch_count_ = 0;
  uint64_t request_count_ = 0;
  uint64_t completed_fetch_count_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t refused_request_count_ = 0;
  uint64_t refused_node_count_ = 0;
  uint64_t released_group_count_ = 0;
};

}  // namespace zephyr
