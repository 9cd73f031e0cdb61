#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace zephyr {

/// A queue that every datagram of some nodes passes before it leaves their machine, such as a
/// tunnel or a saturated network device.
struct HostNetwork {
  /// A datagram costs as much as this many further bytes.
  static constexpr size_t datagram_cost_bytes = 200;

  /// Returns the datagram's wait, or nothing if it is dropped.
  std::optional<Duration> enqueue_datagram(size_t size, Duration now) {
    const size_t cost_bytes = size + datagram_cost_bytes;
    offered_bytes += cost_bytes;
    const double wait_s = std::max(busy_end_s - to_seconds(now), 0.0);
    if (wait_s > to_seconds(max_wait)) {
      return std::nullopt;
    }
    busy_end_s = to_seconds(now) + wait_s + 8.0 * static_cast<double>(cost_bytes) / capacity_bps;
    return from_seconds(wait_s);
  }

  double capacity_bps = 1e12;
  Duration max_wait = 1s;
  /// In simulation time. Raising it pauses the network.
  double busy_end_s = 0;
  uint64_t offered_bytes = 0;
};

}  // namespace zephyr
