#pragma once

#include <vector>

#include "base/home_load_window.h"
#include "base/ids.h"

namespace zephyr {

/// What one node of `site` reported for `stream`.
struct NodeHomeLoad {
  SiteId site{};
  StreamId stream{};
  uint64_t peak_count = 0;
  /// On a clock common to all nodes; empty if unknown.
  std::vector<Duration> arrival_times;
  /// Each entry arrived at most this long after its element of `arrival_times`.
  Duration time_error{};
};

/// The most entries for one stream that one site can have received in `home_load_window`.
/// Exact if all arrival times are; a node without them contributes its peak.
uint64_t compute_site_home_load(const std::vector<NodeHomeLoad>& loads);

}  // namespace zephyr
