#pragma once

#include <cstdint>

namespace zephyr {

/// How well the worst of a node's control and backbone threads keeps up. Percents are 0 to 100.
struct NodeHealth {
  /// The share of the last seconds in which input waited longer than `overload::lag_delay`, for a
  /// thread or in the host's network.
  uint8_t lag_percent = 0;
  /// The share of time in which the thread does not wait for work.
  uint8_t core_load_percent = 0;
  /// Input has lagged within the last second. Reports omit this and the next members.
  bool has_recent_lag = false;
  /// A thread's own work nearly fills a core, whatever time its host withholds.
  bool is_busy = false;
  /// Within the last second, the host's own network has had a queue: most in-site channels had one.
  bool has_host_queue = false;
  /// From 0 to 1, how far the node lacks CPU time or network capacity. Routing then advertises,
  /// floods and applies measurements less often, but delays no first failure.
  float shortage = 0;
};

}  // namespace zephyr
