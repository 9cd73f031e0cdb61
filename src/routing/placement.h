#pragma once

#include <cstdint>

#include "base/site_set.h"
#include "base/time.h"
#include "wire/route.h"

namespace zephyr {

/// The sticky route of one stream. The ingest node stores one for each stream, default-constructed,
/// and passes it to `Router::place_frame`; it needs no release.
struct Placement {
  /// Rooted at the local site, which is a destination if the caller's set contains it. It omits
  /// shed and unreachable destinations.
  RouteTree tree;
  /// Destinations that are not served because demand exceeds every path.
  SiteSet shed_destinations;

  /// Private to the routing module.
  struct State {
    /// The tree before shedding.
    RouteTree full_tree;
    SiteSet destinations;
    uint64_t graph_version = 0;
    TimePoint last_path_change;
    TimePoint next_rebalance;
    /// Eligible time that is left before a displaced stream returns to its best path.
    Duration return_countdown = Duration::max();
    TimePoint rate_window_start;
    uint64_t rate_window_bytes = 0;
    float rate_bps = 0;
    uint32_t path_change_count = 0;
  } state;
};

/// The stream whose frame is being placed.
struct StreamDemand {
  StreamId stream{};
  SiteSet destinations;
  /// Viewers at all sites; smaller audiences are shed first.
  uint32_t audience = 0;
};

}  // namespace zephyr
