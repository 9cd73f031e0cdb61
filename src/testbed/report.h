#pragma once

#include <nlohmann/json.hpp>

#include "testbed/duration_histogram.h"
#include "testbed/run_record.h"

/// The report of docs/testing/report.md.
namespace zephyr {

using Report = nlohmann::ordered_json;

/// Null if `denominator` is 0.
Report divide_counts(uint64_t numerator, uint64_t denominator);
Report describe_distribution(const DurationHistogram& histogram);
Report describe_link_counters(const LinkCounters& counters);

/// Checks `record.history` and reports it together with `record.measurements`. A site with a node
/// outside `record.nodes` counts as missing.
Report create_report(const Scenario& scenario, const RunRecord& record);

/// Merges the history files of one run and reports it. Throws if a machine's file is missing,
/// unless `allows_missing_sites` is set and that machine is not one of the `--client-hosts`.
Report check_history_files(const std::vector<std::filesystem::path>& paths,
                           bool allows_missing_sites);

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

/// Prints the summary, writes the report to `path` unless that is empty, and returns its verdict.
Verdict publish_report(const Report& report, const std::filesystem::path& path);

}  // namespace zephyr
