#pragma once

#include <cstdint>

#include "base/time.h"

namespace zephyr {

/// How well a node's core thread keeps up. Both values are 0 to 100.
struct NodeHealth {
  /// See `LagMonitor`.
  uint8_t lag_percent = 0;
  /// The share of time in which the thread does not wait for work.
  uint8_t core_load_percent = 0;
};

/// The measurements of the local core thread.
struct CoreUsage {
  /// The sum of the times for which `datagram_count` datagrams were unread, since the start.
  Duration total_wait{};
  int64_t datagram_count = 0;
  /// See `NodeHealth::core_load_percent`.
  uint8_t load_percent = 0;
};

}  // namespace zephyr
