#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/group_of_pictures.h"
#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/timer_queue.h"
#include "base/token_bucket.h"
#include "forwarding/fragment_buffer.h"
#include "wire/reference_frames.pb.h"

namespace zephyr {

/// Repairs the loss of a session's or a viewer's first keyframe if the publisher takes no keyframe
/// requests: the ingest node keeps the group of pictures, and an egress node fetches its expired
/// part, which viewers decode without presenting it. Sans-I/O.
class ReferenceFrameRepair {
 public:
  /// Of a session's frames from its acceptance, and of a fetch. It covers the 2 s reconnect bound.
  static constexpr Duration lifetime = 3s;
  static constexpr Duration request_interval = 500ms;
  /// The frames of further new sessions are not kept.
  static constexpr size_t max_session_count = 512;
  /// An ingest node replies with twice this at once, and then at this rate.
  static constexpr size_t reply_bytes_per_second = size_t{16} << 20;

  /// `sender` must outlive the object.
  explicit ReferenceFrameRepair(MessageSender& sender) : sender_(sender) {}

  /// At the ingest node.
  void start_session(StreamId stream, TimePoint now);
  /// For a keyframe request that the publisher does not take: keeps the frames for `lifetime` from
  /// now. Such streams fill at most half of `max_session_count`.
  void extend_session(StreamId stream, TimePoint now);
  void handle_ingested_frame(const FramePtr& frame);

  /// At an egress node; idempotent. The request is sent with the next delivered frame.
  void start_fetch(StreamId stream, NodeId ingest_node, TimePoint now);
  void handle_delivered_frame(const FramePtr& frame, TimePoint now);

  /// Receives `Service::reference_frames`. If that completes a fetch, returns the frames from the
  /// keyframe through the last delivered one; otherwise none.
  std::vector<FramePtr> handle_message(NodeId source, ByteSpan payload, TimePoint now);

  /// Frees expired state, which needs no wake-up of its own.
  void advance_time(TimePoint now);
  void collect_metrics(MetricsSink& sink) const;

 private:
  using Message = proto::reference_frames::Message;

  struct Session {
    TimePoint expiry_time;
    GroupOfPictures group_of_pictures;
  };

  struct Fetch {
    TimePoint expiry_time;
    NodeId ingest_node;
    TimePoint next_request_time = TimePoint::min();
    /// The delivered frames since the last missing one. The reply ends before the first of them.
    std::vector<FramePtr> live_frames;
    FragmentBuffer reply;
  };

  void handle_request(NodeId requester, Message& message, TimePoint now);
  std::vector<FramePtr> handle_reply(const Message& message);

  MessageSender& sender_;
  absl::flat_hash_map<StreamId, Session> sessions_;
  absl::flat_hash_map<StreamId, Fetch> fetches_;
  TimerQueue<StreamId> expiry_timers_;
  TokenBucket reply_budget_;

  uint64_t request_count_ = 0;
  uint64_t completed_fetch_count_ = 0;
  uint64_t refused_request_count_ = 0;
  uint64_t refused_session_count_ = 0;
};

}  // namespace zephyr
