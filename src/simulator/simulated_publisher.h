#pragma once

#include "simulator/random_source.h"
#include "simulator/safety_checker.h"
#include "simulator/simulation.h"
#include "wire/segment_format.h"

namespace zephyr {

/// The publishing client of one stream. It reconnects when its session is closed, uploads its
/// unacknowledged segments again, and may leave its earlier connections sending.
class SimulatedPublisher {
 public:
  static constexpr Duration frame_interval = 50ms;

  /// Numbers its connections from `first_id`. Connects at the first `send_frames`.
  SimulatedPublisher(StreamName name, PublisherId first_id, std::vector<NodeId> nodes,
                     Simulation& simulation, SafetyChecker& checker, RandomSource& random);

  /// Call it every `frame_interval`.
  void send_frames();
  /// Connects at a random node, as the next attempt of the current start or as a new start.
  void switch_session();
  /// Ends the broadcast; `send_frames` does nothing afterwards.
  void end_stream();

  /// Ignores the events of other publishers.
  void handle_core_event(const CoreEvent& event);
  void handle_node_exit(NodeId node);

  [[nodiscard]] const StreamName& get_name() const { return name_; }
  /// The epoch of the newest connection, once it is accepted.
  [[nodiscard]] std::optional<Epoch> find_current_epoch() const;
  /// The newest start has no segment that was complete before `time` and is unacknowledged.
  [[nodiscard]] bool is_acknowledged_until(Duration time) const;

 private:
  struct PendingSegment {
    SharedBytes bytes;
    Duration end_time{};
    /// Empty for a segment of an abandoned connection, which the client never uploads.
    std::optional<Duration> upload_time;
  };

  /// What the connections of one user start share.
  struct Start {
    /// False behaves like RTMP: one attempt, and the edge chooses the segment boundaries.
    bool is_native = true;
    Bytes ticket;
    uint32_t next_attempt = 0;
    uint32_t next_segment_index = 0;
    std::map<uint32_t, PendingSegment> unacknowledged_segments;
  };

  struct Session {
    NodeId node;
    std::shared_ptr<Start> start;
    std::optional<Epoch> epoch;
    bool is_sending = true;
    FrameSequence next_sequence;
    uint32_t segment_index = 0;
    SegmentBuilder segment;
  };

  void open_session(bool is_new_start);
  void send_claim(PublisherId id);
  void send_frame(PublisherId id, Session& session);
  void close_session(PublisherId id, bool ends_stream);
  void upload_segments(const Session& session);
  void handle_session_event(const TicketIssued& event, Session& session);
  void handle_session_event(const ClaimAccepted& event, Session& session);
  void handle_session_event(const SegmentAcknowledged& event, Session& session);
  void handle_session_event(const PublisherClosed& event, Session& session);

  StreamName name_;
  std::vector<NodeId> nodes_;
  Simulation& simulation_;
  SafetyChecker& checker_;
  RandomSource& random_;
  /// The newest connection; absent from `sessions_` once it is closed.
  PublisherId current_id_;
  std::map<PublisherId, Session> sessions_;
  /// Null if the next connection needs a new ticket.
  std::shared_ptr<Start> start_;
  bool has_ended_ = false;
};

}  // namespace zephyr
