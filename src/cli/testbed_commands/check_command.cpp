#include "cli/command_registry.h"
#include "cli/testbed_commands/descriptions.h"
#include "testbed/load/workload.h"
#include "testbed/report.h"

namespace zephyr {
namespace {

struct CheckOptions {
  std::vector<std::filesystem::path> history_paths;
  std::filesystem::path report_path;
  bool allows_missing_sites = false;
};

void check_histories(const CheckOptions& options) {
  RunRecord merged = read_run_record(options.history_paths.front());
  for (const std::filesystem::path& path : std::span(options.history_paths).subspan(1)) {
    if (const Result<void> result = merge_run_record(merged, read_run_record(path)); !result) {
      throw_error("cannot merge {}: {}", path.string(), result.error().message);
    }
  }
  Scenario scenario = parse_scenario(merged.scenario_text, merged.scenario_name);
  scenario.seed = merged.seed;
  merged.history.streams = Workload(scenario).list_streams();
  if (const size_t node_count = scenario.list_nodes().size();
      merged.nodes.size() < node_count && !options.allows_missing_sites) {
    throw_error(
        "the histories cover {} of {} nodes; add the other machines' files, or pass "
        "--allow-missing-sites if those machines were lost",
        merged.nodes.size(), node_count);
  }
  const Verdict verdict = publish_report(create_report(scenario, merged), options.report_path);
  if (verdict != Verdict::passed) {
    throw CLI::RuntimeError(std::to_underlying(verdict));
  }
}

void define_check_command(CLI::App& command) {
  command.description(testbed_command_descriptions.at("check"));
  const auto options = std::make_shared<CheckOptions>();
  command.add_option("histories", options->history_paths, "One file for each machine")->required();
  command.add_option("--report", options->report_path, "JSON report to write");
  command.add_flag("--allow-missing-sites", options->allows_missing_sites,
                   "Skip the clients of sites whose machines left no history");
  command.callback([options] { check_histories(*options); });
}

const CommandRegistration check_registration("check", define_check_command);

}  // namespace
}  // namespace zephyr
