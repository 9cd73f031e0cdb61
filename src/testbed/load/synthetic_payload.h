#pragma once

#include <span>

#include "base/frame.h"
#include "testbed/scenario.h"

/// Payloads that a viewer on any machine can verify byte by byte. A payload lists the position of
/// its frame in each session that may carry it. Pseudorandom bytes follow, selected by a hash of
/// that list, the stream, the size and the frame's metadata.
namespace zephyr {

struct SessionPosition {
  /// `Epoch::attempt`; a stream has one publisher in a run, so this identifies the session.
  uint32_t attempt = 0;
  FrameSequence sequence;
};

/// `frame` supplies the metadata. The result exceeds `size_bytes` only if `positions` need more.
SharedBytes make_synthetic_payload(StreamIndex stream, const MediaFrame& frame,
                                   std::span<const SessionPosition> positions, size_t size_bytes);

/// True if `frame` is the one that `stream` sent at the frame's epoch and sequence.
bool verify_synthetic_payload(StreamIndex stream, const Frame& frame);

}  // namespace zephyr
