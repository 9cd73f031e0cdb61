#pragma once

#include "simulator/random_source.h"
#include "testbed/scenario.h"

namespace zephyr {

/// Returns 4 to 8 sites of 1 or 2 nodes on a ring with chords, so that no single site or link
/// disconnects the others. Each region has at least two sites, so two regions outlive any site.
Scenario generate_random_scenario(RandomSource& random);

/// Returns three or four fully linked sites in two regions. The first has 3 to 8 nodes, the second
/// 1 to 8, and the others 1 or 2.
Scenario generate_large_site_scenario(RandomSource& random);

}  // namespace zephyr
