#pragma once

#include <optional>

#include "base/edge_messages.h"

namespace zephyr {

struct FramePosition {
  Epoch epoch;
  FrameSequence sequence;

  auto operator<=>(const FramePosition&) const = default;
};

/// Decides whether a stream flows, is idle or is overdue, and how far its sessions have got. A
/// frame or an idle watermark vouches for one deadline; no later packet is needed to notice that
/// the deadline has passed. Sans-I/O.
class FlowMonitor {
 public:
  /// A session that its ingest node has released.
  struct ClosedSession {
    /// After its last frame.
    FramePosition end;
    /// From this time on, none of its frames can arrive.
    TimePoint expiry_time;
    /// When this edge learned of `end`.
    TimePoint report_time;
  };

  /// The latest watermark of a silent publisher.
  struct Silence {
    /// After the last frame.
    FramePosition end;
    TimePoint last_frame_time;
  };

  /// Call it when the first viewer subscribes; nothing is overdue within `max_join_delay`.
  void start_monitoring(TimePoint now);

  /// Positions must rise. Call `update_state` after each of these three.
  void record_frame(const Frame& frame);
  void record_watermark(const ReceivedWatermark& received, TimePoint now);
  void record_stream_state(const StreamStateChanged& state, TimePoint now);

  /// Returns true if the viewers may have something to report.
  bool update_state(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return next_wakeup_; }

  [[nodiscard]] FlowState get_state() const { return state_; }
  /// False until a frame, a watermark or the directory has named a session.
  [[nodiscard]] bool has_session() const { return newest_epoch_.has_value(); }
  /// The newest one; it outlasts the next session's claim.
  [[nodiscard]] const std::optional<ClosedSession>& get_closed_session() const {
    return closed_session_;
  }
  /// True if the publisher of `epoch` did not close its session, and so may have sent frames after
  /// the end that its ingest node has stated.
  [[nodiscard]] bool is_interrupted(const Epoch& epoch) const {
    return interrupted_epoch_ == epoch;
  }
  /// Empty after a frame.
  [[nodiscard]] const std::optional<Silence>& get_silence() const { return silence_; }

 private:
  void close_session(const ClosedSession& session);
  /// True if frames may have been published that have neither arrived nor been declared lost.
  [[nodiscard]] bool may_lack_frames() const;

  FlowState state_ = FlowState::flowing;
  /// Holds until `deadline_`.
  FlowState proven_state_ = FlowState::flowing;
  /// The silence has a new end, or a closed session has expired, since the last `update_state`.
  bool has_new_end_ = false;
  TimePoint deadline_ = TimePoint::min();
  TimePoint next_wakeup_ = never;
  /// Of the frames and watermarks, and of the directory's accepted sessions.
  std::optional<Epoch> newest_epoch_;
  /// After the newest frame.
  FramePosition delivered_end_;
  std::optional<Silence> silence_;
  /// No frame follows in this session or an older one.
  std::optional<Epoch> finished_epoch_;
  /// See `StreamStateChanged::is_current`.
  bool is_state_current_ = true;
  std::optional<ClosedSession> closed_session_;
  std::optional<Epoch> interrupted_epoch_;
  /// Of `closed_session_`, until `update_state` has passed it; then `never`.
  TimePoint pending_expiry_time_ = never;
};

}  // namespace zephyr
