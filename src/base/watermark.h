#pragma once

#include "base/frame.h"

namespace zephyr {

/// What the ingest node knows of the frames from `Watermark::end` on.
enum class SessionState : uint8_t {
  /// They may exist.
  sending,
  /// None had been ingested at the time of the watermark.
  idle,
  /// The node has closed the session. The publisher may have sent frames that it has not read.
  interrupted,
  /// The publisher has closed the session, so none exists.
  closed,
};

/// The progress of a session at its ingest node. Idempotent: any watermark may be lost or repeated.
struct Watermark {
  Epoch epoch;
  /// The frames from here to before `end` are not sent to the receiver, for `skip_reason`.
  FrameSequence first_skipped;
  /// Every earlier frame exists.
  FrameSequence end;
  GapReason skip_reason = GapReason::expired;
  SessionState state = SessionState::sending;
  /// Since the ingest of the last frame before `end`.
  Duration silence{};

  bool operator==(const Watermark&) const = default;
};

/// A watermark at a node with viewers.
struct ReceivedWatermark {
  [[nodiscard]] TimePoint get_last_frame_time() const { return time - watermark.silence; }

  StreamId stream{};
  Watermark watermark;
  /// When the ingest node issued it, on this process's clock.
  TimePoint time;
};

}  // namespace zephyr
