#pragma once

#include "base/time.h"

namespace zephyr {

/// Arrival time minus send time of one datagram in each direction. Each time is on its own node's
/// clock, so `outgoing` includes the clock offset and `incoming` includes its negation.
struct DelaySample {
  Duration outgoing{};
  Duration incoming{};

  [[nodiscard]] Duration get_round_trip_time() const { return outgoing + incoming; }
};

}  // namespace zephyr
