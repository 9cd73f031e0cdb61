#include "cli/command_registry.h"
#include "cli/testbed_commands/descriptions.h"
#include "testbed/report.h"

namespace zephyr {
namespace {

struct CheckOptions {
  std::vector<std::filesystem::path> history_paths;
  std::filesystem::path report_path;
  bool allows_missing_sites = false;
};

void check_histories(const CheckOptions& options) {
  const Verdict verdict =
      publish_report(check_history_files(options.history_paths, options.allows_missing_sites),
                     options.report_path);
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
