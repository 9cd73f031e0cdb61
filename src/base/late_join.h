#pragma once

#include "base/time.h"

// A viewer starts silently at a keyframe. If the stream itself reaches it late, the frames that
// were published meanwhile are lost, and are reported as an `UnknownGap`.
namespace zephyr {

/// A join is late if the first frame that it reaches was ingested this long after its start.
inline constexpr Duration max_join_delay = 1s;
/// The part of `max_join_delay` in which the client finds an edge; the rest is the edge's.
inline constexpr Duration max_connect_delay = 200ms;

}  // namespace zephyr
