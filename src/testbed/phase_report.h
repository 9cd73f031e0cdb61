#pragma once

#include "testbed/checker/findings.h"
#include "testbed/report.h"

namespace zephyr {

/// The value of `phases` in docs/testing/report.md: when the clients of each group had started, and
/// when those that each event interrupted had resumed. `findings` are those of `history`.
Report describe_phases(const Scenario& scenario, const History& history, const Findings& findings);

}  // namespace zephyr
