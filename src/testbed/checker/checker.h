#pragma once

#include "testbed/checker/findings.h"
#include "testbed/history.h"

namespace zephyr {

/// Judges a run by what its clients sent and received, on all cores. Streams whose first site is
/// in `missing_sites` are skipped, because their publishers' histories are lost. Throws if
/// `history` does not belong to `scenario`.
Findings check_history(const Scenario& scenario, const History& history,
                       const SiteSet& missing_sites = {});

}  // namespace zephyr
