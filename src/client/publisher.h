#pragma once

#include "base/publisher_timeline.h"
#include "client/edge_selector.h"
#include "client/publisher_status.h"
#include "client/reference_group.h"
#include "client/segment_backlog.h"
#include "client/send_policy.h"
#include "media/metadata_writer.h"

namespace zephyr {

struct PublisherConfig {
  std::string token;
  bool record = true;
  bool accepts_keyframe_requests = true;
  /// A new session starts with a keyframe. The publisher leaves a draining edge at the next one,
  /// which it requests, and holds the frames during the claim. After a failure, one that takes no
  /// requests repeats its group of pictures. Turn it off if `handle_frame_sent` must be called
  /// within the frame's `send_frame`, and for every sequence number.
  bool changes_edge_at_keyframe = true;
  /// A co-host feed: links prefer parity to retransmission.
  bool prefers_low_delay = false;
  /// The application runs a `PublisherTimeline` itself, as it must to pace a file by its times.
  bool has_timeline = false;
  /// The encoder's highest bitrate, over all tracks. If not 0, the listener gets targets up to it.
  uint64_t max_bitrate_bps = 0;

  /// Time in the uplink's queues beyond this counts against a frame's deadline. It covers the
  /// transmission of a keyframe on a slow uplink.
  Duration uplink_allowance = 150ms;
  /// Video that would wait longer in the uplink's queues, beyond `uplink_allowance`, is recorded
  /// but not sent live. The limit is lower while the source exceeds the uplink's rate.
  Duration max_send_backlog = 425ms;
  /// For an edge to accept an attempt, including the wait for the previous holder's lease. Also the
  /// longest wait for a session that would only end the stream.
  Duration accept_timeout = 3s;
  /// A segment that stays unacknowledged for this long is uploaded again. While no acknowledgement
  /// arrives, only one segment is repeated in this time.
  Duration acknowledgement_timeout = 8s;
  SegmentBacklogConfig segments;
};

/// Counts the publisher's sessions from 1; the `attempt` of their epochs.
using Attempt = uint32_t;

/// A callback must neither call nor destroy the publisher.
class PublisherListener {
 public:
  virtual ~PublisherListener() = default;

  /// The session is live. Viewers join it at its first keyframe, so produce one now.
  virtual void handle_accept(const Epoch& epoch, bool is_recording, TimePoint now) = 0;
  virtual void handle_keyframe_request() {}
  /// Set the encoder to `bitrate_bps`, over all tracks; see `PublisherConfig::max_bitrate_bps`.
  virtual void handle_target_bitrate(uint64_t /*bitrate_bps*/) {}
  /// `status.state` has changed.
  virtual void handle_state_change(const PublisherStatus& /*status*/) {}
  /// The last call: the broadcast ended as requested, or was superseded or rejected.
  virtual void handle_finish(const Result<void>& result) = 0;

  /// The segment is synced in two regions. May be repeated for one id.
  virtual void handle_segment_acknowledged(Attempt, const SegmentId&, TimePoint /*now*/) {}
  /// The backlog overflowed, and the segment may be missing from the recording.
  virtual void handle_segment_discarded(uint32_t /*index*/) {}
  /// The backfill has advanced, or a deployment with one region has stored a segment. Repeated
  /// uploads count only after an acknowledgement.
  virtual void handle_upload_progress() {}

  /// The remaining calls are for logs and histories.
  virtual void handle_attempt_start(Attempt, const std::string& /*address*/, TimePoint /*now*/) {}
  /// The return to a nearer edge has failed, so the publisher stays in its session at `address`.
  virtual void handle_return_cancel(const std::string& /*address*/) {}
  virtual void handle_attempt_end(Attempt, const Error& /*cause*/) {}
  /// The frame of the running `send_frame` has a sequence number, even if it is dropped later. For
  /// a frame that was held for a handover or a timestamp jump, the call follows the `send_frame`.
  virtual void handle_frame_sent(Attempt) {}
  /// `send_time` is that of the segment's last frame or last backfill chunk.
  virtual void handle_segment_sent(Attempt, const SegmentId&, const SegmentBuilder&,
                                   TimePoint /*send_time*/) {}
};

/// What `Publisher::switch_edge` does with the current session.
enum class HandoverMode : uint8_t {
  /// Make before break: it carries frames until its edge reports that it is superseded.
  keep_sending,
  /// Nothing more is sent on it, as when its network interface has disappeared.
  abandon,
  close,
};

/// One broadcast. It keeps its ticket, raises the attempt for each new session, fails over to
/// other edges, and uploads unacknowledged segments again. Destruction acts as a lost connection.
class Publisher {
 public:
  Publisher(Client& client, StreamName name, EdgeList edges, PublisherListener& listener,
            PublisherConfig config);
  ~Publisher();

  void start_broadcast(TimePoint now);

  /// Sends `frame` on the accepted sessions and records it. Frames before the first acceptance are
  /// ignored. The payload must own its bytes, and keyframes must carry the configuration.
  /// `is_last_frame` completes the segment without backfill. Fails for an oversized payload or
  /// codec record, and for a timestamp beyond `max_timestamp_us`, such as the Unix time.
  /// Jumps and resets of the timestamps are removed, for which B-frames before one can be held for
  /// up to 250 ms; see `PublisherTimeline`.
  Result<void> send_frame(MediaFrame frame, TimePoint now, bool is_last_frame = false);

  /// Adds `item` to the next video frame, where viewers find it with a `MetadataReader`. Fails for
  /// an invalid item, beyond 20 per second, without H.264, HEVC or AV1 video, and after
  /// `end_broadcast`. A callback may call it.
  Result<void> send_metadata(const MetadataItem& item, TimePoint now);

  /// Starts a session at the best of `edges`, as after a change of network.
  void switch_edge(EdgeList edges, HandoverMode mode, TimePoint now);

  /// Waits until every segment is acknowledged, or stored if there is one region, ends the stream
  /// and calls `handle_finish`. The result is an error if the broadcast has neither a recording nor
  /// an edge, or if no edge records its remaining segments.
  void end_broadcast(TimePoint now);

  /// For later attempts. Without it, an expired token resumes the broadcast only until the
  /// registrars end it, 10 s after its last session.
  void set_token(std::string token) { config_.token = std::move(token); }

  [[nodiscard]] PublisherStatus get_status() const;

 private:
  struct Session;

  struct Upload {
    uint32_t index = 0;
    SharedBytes remaining;
    size_t sent_bytes = 0;
  };

  struct InputFrame {
    MediaFrame media;
    /// Of its `send_frame`.
    TimePoint time;
    bool is_last = false;
  };

  /// Which frames leave `timeline_`.
  enum class TimelineRelease : uint8_t {
    due,
    all,
    /// All, and the newest one is `InputFrame::is_last`.
    last_frame,
  };

  void start_session(const std::string& address, TimePoint now);
  /// True if the current attempt waits for its acceptance on a working connection to `address`.
  [[nodiscard]] bool is_claiming_at(const std::string& address) const;
  /// Returns false if the current session's claim is due at once.
  bool try_delay_claim(TimePoint now);
  /// How long the current session's claim must wait during a hold, so that the frames before the
  /// hold reach their edge first.
  [[nodiscard]] Duration compute_claim_delay(TimePoint now) const;
  void send_delayed_claim(TimePoint now);
  void send_claim(Session& session);
  void handle_control(Session& session, const proto::native::EdgeMessage& message, TimePoint now);
  void handle_accepted(Session& session, const proto::native::Accepted& accepted, TimePoint now);
  /// Ends the broadcast, and uploads the backlog on `session` as a recovered recording.
  void handle_void_ticket(Session& session, const proto::native::VoidTicket& notice, TimePoint now);
  /// Tells the listener, and postpones the end of a recovery.
  void report_upload_progress(TimePoint now);
  void finish_recovery(TimePoint now);
  /// The edge has acknowledged the segment, or confirmed it as stored. Returns false for a
  /// repetition.
  bool release_segment(uint32_t index, TimePoint now);
  void handle_session_failure(Session& session, const Error& error, TimePoint now);
  void handle_edge_unavailable(Session& session, const std::string& alternate_address,
                               TimePoint now);
  /// Leaves the current edge at the next keyframe, or after `keyframe_wait`.
  void schedule_handover(Duration keyframe_wait, TimePoint now);
  /// True if the current session has a scheduled handover, and an edge to move to.
  [[nodiscard]] bool can_hand_over(TimePoint now) const;
  /// Leaves the current edge, make before break, if `can_hand_over`.
  void start_handover(TimePoint now);
  /// True if `frame` can start a session, unless the next edge is still connecting and the drain
  /// leaves time for another such frame.
  [[nodiscard]] bool is_handover_point(const MediaFrame& frame, TimePoint now) const;
  /// Asks for the keyframe of a scheduled handover, once the next edge has answered.
  void request_handover_keyframe(TimePoint now);
  /// After the failure of the current attempt. If that was a return to a nearer edge, makes the
  /// session that still sends the current one again.
  bool try_cancel_return(TimePoint now);
  void handle_hold_timeout(TimePoint now);
  void release_held_frames(TimePoint now);
  void retire_current_session(HandoverMode mode);
  void record_last_contact(Session& session);
  void remove_session(Session& session, const Error& cause);
  void finish_broadcast(const Result<void>& result);

  /// Adds the configuration to the first audio frame after the edge may have missed it.
  void attach_configuration(MediaFrame& frame);
  /// Gives audio an empty frame for each lower rendition of the video, so that a session that
  /// resumes between keyframes has all renditions from its first frame.
  void attach_rendition_count(MediaFrame& frame);
  Result<void> check_frame(MediaFrame frame) const;
  void release_timeline_frames(TimePoint now, TimelineRelease release);
  /// Processes `input`, or holds it for a handover, which it may start.
  void submit_frame(InputFrame input, TimePoint now);
  void process_frame(InputFrame input, TimePoint now);
  void send_live_frame(Session& session, const InputFrame& input,
                       std::optional<SegmentPosition> position, TimePoint now);
  /// Sends `group_` as expired frames, from which viewers that accept decode-only frames get their
  /// picture before the next keyframe. They must precede the session's first segment.
  void repeat_group(Session& session, TimePoint now);
  void handle_frame_drop(Session& session, const MessageTraits& traits, TimePoint now);
  /// Derives the target bitrate, probes and keyframe requests from the uplink's estimate.
  void adapt_to_uplink(Session& session, TimePoint now);
  void update_state(TimePoint now);
  /// The newest session that is accepted and not abandoned, or null.
  [[nodiscard]] Session* find_sending_session() const;
  void complete_live_segment(Session& session, TimePoint now);
  /// Sends a chunk of backfill if one is due, or ends the stream if nothing is outstanding.
  void advance_backfill(TimePoint now);
  /// Leaves an edge that does not record for one that may. Returns false if none is left.
  bool try_move_to_recording_edge(TimePoint now);
  void end_stream(TimePoint now);
  /// When the next upload may start.
  [[nodiscard]] TimePoint get_next_upload_time() const;
  void send_backfill_chunk(Session& session, TimePoint now);

  Client& client_;
  StreamName name_;
  PublisherListener& listener_;
  PublisherConfig config_;
  EdgeSelector selector_;
  ClientTimer accept_timer_;
  ClientTimer backfill_timer_;
  /// Ends the wait for a keyframe at a draining edge.
  ClientTimer handover_timer_;
  ClientTimer claim_timer_;
  ClientTimer hold_timer_;
  ClientTimer timeline_timer_;
  /// Ends an upload with a void ticket that makes no progress.
  ClientTimer recovery_timer_;
  /// Set once the ticket is void: the edge's reason.
  std::optional<std::string> void_ticket_detail_;
  /// Set while the frames of a handover wait for the new session's acceptance.
  std::optional<TimePoint> hold_start_time_;
  std::vector<InputFrame> held_frames_;
  ReferenceGroup group_;
  SegmentBacklog backlog_;
  PublisherTimeline timeline_;
  MetadataWriter metadata_;
  SendPolicy policy_;
  PublisherStatus status_;
  /// When the edge of the previous accepted session was last heard before the publisher left it.
  TimePoint last_contact_time_;
  TimePoint last_drop_time_ = TimePoint::min();
  /// Counts the video keyframes, and so numbers the groups of pictures.
  uint32_t keyframe_count_ = 0;
  /// The latest one of any frame.
  std::shared_ptr<const CodecConfiguration> configuration_;
  bool is_configuration_due_ = false;
  size_t lower_rendition_count_ = 0;

  /// The edges that have accepted a session without a recording during the broadcast's end.
  std::vector<std::string> non_recording_edges_;
  std::string ticket_;
  Attempt last_attempt_ = 0;
  /// Oldest first.
  std::vector<std::unique_ptr<Session>> sessions_;
  /// The newest session; null while waiting to retry.
  Session* current_ = nullptr;
  /// The earliest start of an upload that follows `acknowledgement_timeout`.
  TimePoint next_repetition_time_ = TimePoint::min();
  /// The highest segment index and byte offset uploaded since the last acknowledgement.
  std::pair<uint32_t, size_t> upload_position_;
  /// Until when `end_stream` waits for a session.
  TimePoint end_deadline_ = never;
  bool was_accepted_ = false;
  /// Segments are cut and kept.
  bool is_recording_ = false;
  bool is_ending_ = false;
  bool is_finished_ = false;
};

}  // namespace zephyr
