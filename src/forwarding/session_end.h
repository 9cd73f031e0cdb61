#pragma once

#include "base/frame.h"

namespace zephyr {

/// How a publisher's session ended at its ingest node.
struct SessionEnd {
  Epoch epoch;
  /// After the last frame, whether it was sent or discarded.
  FrameSequence end_sequence;
  /// The publisher closed the session after its last frame. Otherwise it may have sent frames that
  /// the node has not read.
  bool is_final = true;
  /// See `ClosePublisher`.
  bool has_unknown_end = false;
};

}  // namespace zephyr
