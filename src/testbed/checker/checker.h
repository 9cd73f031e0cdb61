#pragma once

#include "testbed/checker/findings.h"
#include "testbed/history.h"

namespace zephyr {

/// Whether the time limits apply to a subscription while its own machine or its publisher's stalls.
enum class ClientStallPolicy : uint8_t { judge, exempt };

/// Judges a run by what its clients sent and received, on all cores. Streams whose first site is
/// in `missing_sites` are skipped, because their publishers' histories are lost. Throws if
/// `history` does not belong to `scenario`.
Findings check_history(const Scenario& scenario, const History& history,
                       const SiteSet& missing_sites = {},
                       ClientStallPolicy stall_policy = ClientStallPolicy::judge);

}  // namespace zephyr
