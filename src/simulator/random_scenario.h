#pragma once

#include "simulator/random_source.h"
#include "testbed/scenario.h"

namespace zephyr {

/// Returns 4 to 8 sites of 1 or 2 nodes on a ring with chords, so that no single site or link
/// disconnects the others. Each region has at least two sites, so two regions outlive any site.
Scenario generate_random_scenario(RandomSource& random);

}  // namespace zephyr
