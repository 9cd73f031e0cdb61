#pragma once

#include "testbed/report.h"

namespace zephyr {

/// The report's `hosts`, by index.
Report describe_hosts(const Scenario& scenario, std::vector<HostRecord> hosts);

}  // namespace zephyr
