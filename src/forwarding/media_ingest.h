#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <vector>

#include "base/deadline_table.h"
#include "base/recent_frames.h"
#include "base/token_bucket.h"
#include "forwarding/egress_client.h"
#include "forwarding/packet_forwarder.h"
#include "forwarding/session_end.h"
#include "routing/router.h"
#include "wire/media_repair.pb.h"

namespace zephyr {

/// The streams that enter the backbone at this node: their trees, recent frames and watermarks.
/// `Backbone` documents the functions of the same names.
class MediaIngest {
 public:
  /// The references must outlive the object. `egress` serves the viewers of this node.
  MediaIngest(const ForwardingConfig& config, Router& router, PacketForwarder& forwarder,
              EgressClient& egress);

  void start_sending(StreamId stream, const Epoch& epoch, TimePoint now);
  void record_held_frame(StreamId stream, const Epoch& epoch);
  void skip_frames(StreamId stream, const Epoch& epoch, FrameSequence end, TimePoint now);
  void set_input_delayed(bool is_delayed) { is_input_delayed_ = is_delayed; }
  void send_frame(const FramePtr& frame, bool prefers_low_delay, TimePoint now);
  void prefetch_ingest_streams(std::span<const StreamId> streams) const;
  void finish_sending(StreamId stream, const SessionEnd& end, TimePoint now);
  void set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience, TimePoint now,
                        const SiteSet& fetching_sites = {});
  /// See `KeyframePacer` and `NodeHealth::has_host_queue`.
  bool try_admit_keyframe(StreamId stream, bool has_host_queue, TimePoint now);

  /// Passes the stream's recent frames, if it is ingested here, to the local egress.
  void send_history_locally(StreamId stream, TimePoint now);

  /// Source repair: sends the requested frames again, as far as deadline and budget allow.
  void handle_repair_request(NodeId requester, const proto::media_repair::RepairRequest& request,
                             TimePoint now);

  /// Sends the watermarks of the sessions that send no frames.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  [[nodiscard]] RouteTree get_stream_tree(StreamId stream) const;
  [[nodiscard]] size_t get_stream_count() const { return streams_.size(); }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Session {
    Epoch epoch;
    bool prefers_low_delay = false;
    AudienceRank audience_rank{};
    /// Each earlier frame has been sent, or skipped by a watermark.
    FrameSequence sent_end;
    /// After the last frame passed in, which may have been lost or too old to send.
    FrameSequence seen_end;
    /// When that frame was ingested and when it was passed in; at first, the session's start.
    TimePoint last_ingest_time;
    TimePoint last_input_time;
    /// A later frame waits for the session's leases.
    bool has_held_frame = false;
    RecentFrames history;
    /// These sites get no frames from `shed_first` on, and have not been told since `shed_since`.
    SiteSet shed_sites;
    FrameSequence shed_first;
    TimePoint shed_since;
    /// The sites that were shed since the last keyframe, and the last time at which all of them
    /// were.
    SiteSet keyframe_wait_sites;
    TimePoint keyframe_wait_start;
    /// Set by `finish_sending`, after which the directory withdraws the destinations.
    std::optional<SiteSet> last_destinations;
    SessionState end_state = SessionState::sending;
    int remaining_watermark_count = 0;
  };

  struct Stream {
    Stream(StreamId id, DeadlineTable<Stream>& deadlines)
        : demand{.stream = id}, watermark_deadline(deadlines, *this) {}

    [[nodiscard]] bool is_sending() const { return session && !session->last_destinations; }

    StreamDemand demand;
    Placement placement;
    /// The destinations that were removed within a deadline of `removal_time`, the last such time.
    SiteSet removed_sites;
    TimePoint removal_time = TimePoint::min();
    /// Empty before the first session, and after the last watermark of a finished one.
    std::optional<Session> session;
    /// When a watermark is due, unless a frame is sent first.
    DeadlineTable<Stream>::Deadline watermark_deadline;
  };

  /// Starts a session unless the stream has one of `epoch` or a higher one.
  Stream& open_session(StreamId stream, const Epoch& epoch, TimePoint now);
  Stream& find_or_add_stream(StreamId stream);
  /// Sends the due watermark, and schedules the next one or releases the finished session.
  void handle_watermark_timer(Stream& stream, TimePoint now);
  void send_frame_along(RouteSpan tree, const Session& session, const Frame& frame, TimePoint now);
  /// Sends every destination a watermark that ends at `end` and skips the unsent frames.
  void announce_progress(Stream& stream, FrameSequence end, SessionState state, TimePoint now);
  /// Returns the destinations that must not get `frame`.
  static SiteSet select_shed_sites(Stream& stream, const MediaFrame& frame, TimePoint now);
  /// Sends the shed sites a watermark that skips the frames from `shed_first` on.
  void announce_shed_frames(Stream& stream, TimePoint now);
  void send_watermark(StreamId stream, const SiteSet& sites, const Watermark& watermark,
                      TimePoint now);
  [[nodiscard]] bool can_arrive(const Frame& frame, SiteId site, Duration slack,
                                TimePoint now) const;

  ForwardingConfig config_;
  Router& router_;
  PacketForwarder& forwarder_;
  EgressClient& egress_;
  NodeId local_node_;
  DeadlineTable<Stream> watermark_deadlines_;
  absl::node_hash_map<StreamId, Stream> streams_;
  bool is_input_delayed_ = false;
  /// Of the keyframes that were requested while the host's network had a queue.
  TokenBucket host_keyframe_budget_;

  uint64_t frame_count_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t expired_frame_count_ = 0;
  uint64_t shed_frame_count_ = 0;
  uint64_t watermark_count_ = 0;
  uint64_t history_frame_count_ = 0;
  uint64_t repaired_frame_count_ = 0;
  uint64_t refused_repair_count_ = 0;
};

}  // namespace zephyr
