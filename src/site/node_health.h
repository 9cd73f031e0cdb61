#pragma once

#include <cstdint>

namespace zephyr {

/// How well a node's core thread keeps up. Both values are 0 to 100.
struct NodeHealth {
  /// See `LagMonitor`.
  uint8_t lag_percent = 0;
  /// The share of time in which the thread does not wait for work.
  uint8_t core_load_percent = 0;
};

}  // namespace zephyr
