#pragma once

#include "base/error.h"
#include "base/frame.h"

namespace zephyr {

/// A callback must not destroy the viewer.
class ViewerListener {
 public:
  virtual ~ViewerListener() = default;

  /// Frames and gaps come in `(epoch, sequence)` order, each sequence of an epoch exactly once.
  /// `frame.ingest_time` is on the local clock. The payload is valid only during the call.
  /// `is_decodable` is false from a gap that is not disposable, or a new epoch, until the next
  /// keyframe, which may be a decode-only frame, or the end of a catch-up.
  virtual void handle_frame(const Frame& frame, bool is_decodable, TimePoint now) = 0;
  virtual void handle_gap(const Gap& gap, TimePoint now) = 0;

  /// Frames that have no known sequence numbers were lost: at a late join, or at the end of a
  /// session whose ingest node has failed.
  virtual void handle_unknown_gap(const UnknownGap& /*gap*/, TimePoint /*now*/) {}
  /// The state has changed; it starts as `idle`. It is `overdue` from the deadline of the last
  /// frame on, unless the publisher is known to be silent, and `flowing` before the next frame.
  virtual void handle_flow_state(FlowState /*state*/, TimePoint /*now*/) {}

  /// Return true if `handle_decode_only_frame` feeds the decoder. The picture then does not wait
  /// for the next keyframe if a fault costs the viewer the first one of a new session.
  [[nodiscard]] virtual bool accepts_decode_only_frames() const { return false; }
  /// Only with `accepts_decode_only_frames` or fast start: the frames since the latest keyframe,
  /// before a session's first video frame. They may be past their deadline and part of a reported
  /// gap, so decode them but never present them. With `ViewerConfig::uses_catch_up`, also the video
  /// from a gap up to the next decodable frame.
  virtual void handle_decode_only_frame(const Frame& /*frame*/, TimePoint /*now*/) {}

  virtual void handle_stream_state(const Epoch& /*epoch*/, StreamState /*state*/) {}
  /// The subscription was sent to `address`: at the start, and after each failover.
  virtual void handle_edge_change(const std::string& /*address*/, TimePoint /*now*/) {}
  /// Informational: the viewer fails over by itself.
  virtual void handle_edge_error(const Error& /*error*/) {}
  /// The last call: an edge rejected the request, as for an invalid token.
  virtual void handle_rejection(const Error& /*error*/) {}
};

}  // namespace zephyr
