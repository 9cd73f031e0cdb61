#pragma once

#include "testbed/report.h"

namespace zephyr {

/// Adds `last_mile`, and to `saturation_reasons` if the shapers fell behind.
void add_last_mile_figures(const Scenario& scenario, const History& history, Report& report);

/// A table of `report["last_mile"]` for a terminal; empty in a run without profiles.
std::string format_last_mile_table(const Report& report);

}  // namespace zephyr
