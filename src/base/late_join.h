#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/time.h"

// A viewer starts silently at a keyframe. If the stream itself reaches it late, the frames that
// were published meanwhile are lost, and are reported as a gap.
namespace zephyr {

/// A join is late if the first frame that it reaches was ingested this long after its start.
inline constexpr Duration max_join_delay = 1s;
/// The part of `max_join_delay` in which the client finds an edge; the rest is the edge's.
inline constexpr Duration max_connect_delay = 200ms;

/// A lower bound of the sequence numbers published in the `duration` before frame `sequence`.
inline FrameSequence compute_earliest_sequence(FrameSequence sequence, Duration duration) {
  constexpr Duration min_frame_interval = 1ms;
  return sequence - std::min<uint64_t>(sequence.value, duration / min_frame_interval);
}

}  // namespace zephyr
