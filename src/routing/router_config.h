#pragma once

#include <cstdint>

#include "base/time.h"
#include "site/flap_damper.h"

namespace zephyr {

/// How ingest nodes assign streams to paths. journal/herd-control.md compares the policies.
enum class PlacementPolicy : uint8_t {
  /// Every stream always takes the path of lowest load-dependent cost. It has the lowest delay on
  /// an idle network, but overloads the first alternate and oscillates; use it for comparisons.
  shortest_path,
  /// As `shortest_path`, but a stream moves only for a 20% gain and at most once in 5 s. It
  /// oscillates less but stays longer on an overloaded path; use it for comparisons.
  hysteresis,
  /// Splitting by spare capacity, gated moves, gradual return, flap damping and shedding.
  full,
};

struct RouterConfig {
  PlacementPolicy placement_policy = PlacementPolicy::full;
  FlapDamperConfig flap_damper;

  /// The shortest interval between advertisements that announce no failure.
  Duration advertisement_interval = 100ms;
  /// Every advertisement crosses every link, so a site's sustained intervals are these times the
  /// number of sites: for significant changes of loads, for those of the costs and states of links
  /// or of the status of nodes, for those of the live nodes or the advertiser, and for all others.
  Duration load_interval_per_site = 6ms;
  Duration cost_interval_per_site = 30ms;
  Duration liveness_interval_per_site = 10ms;
  Duration routine_interval_per_site = 100ms;
  Duration advertisement_refresh_interval = 30s;
  /// A node computes its routes at a sustained interval of this times the number of nodes, and of
  /// `advertisement_interval` at most.
  Duration view_interval_per_node = 250us;
  /// A node compares its database with one peer's at this interval.
  Duration digest_interval = 1s;

  /// The longest one-way path delay that counts as fitting the frame deadline.
  Duration max_path_delay = 420ms;
  /// A link becomes lossy above the first loss ratio and recovers below the second.
  double lossy_enter_ratio = 0.10;
  double lossy_exit_ratio = 0.06;

  /// Streams leave a link above `overload_utilization` until it is at `target_utilization`, and
  /// return to it only below `return_utilization`.
  double overload_utilization = 0.95;
  double target_utilization = 0.90;
  double return_utilization = 0.80;
  /// The shortest interval between two load-driven decisions for one stream. It exceeds the age of
  /// link state, so that each decision sees the effect of the previous one.
  Duration rebalance_interval = 400ms;
  /// Displaced streams return to their best path at times spread uniformly over this period.
  Duration return_period = 10s;
  /// Shedding starts when a link has been overloaded for this long, and lessens when it has been
  /// below `return_utilization` for this long.
  Duration shed_delay = 1s;
  /// Relative growth per second of a capacity estimate that is below the configured capacity.
  double capacity_growth_per_second = 0.05;
};

}  // namespace zephyr
