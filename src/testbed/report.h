#pragma once

#include <nlohmann/json.hpp>

#include "testbed/run_record.h"

/// The report of docs/report.md.
namespace zephyr {

using Report = nlohmann::ordered_json;

/// Checks `record.history` and reports it together with `record.measurements`. Sites outside
/// `record.sites` count as lost machines.
Report create_report(const Scenario& scenario, const RunRecord& record);

/// A page of text for a terminal.
std::string format_summary(const Report& report);

enum class Verdict : uint8_t {
  passed = 0,
  /// A promise was broken, or a relay crashed.
  failed = 2,
  /// The harness was saturated, or the workload did not produce a frame to check.
  inconclusive = 3,
};

/// The value is the exit code of `run` and `check`; other errors exit with 1.
Verdict get_verdict(const Report& report);

/// Prints the summary, and writes the report to `path` unless that is empty.
void publish_report(const Report& report, const std::filesystem::path& path);

}  // namespace zephyr
