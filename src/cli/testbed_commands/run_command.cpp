#include <absl/cleanup/cleanup.h>

#include "base/descriptor_limit.h"
#include "base/digest.h"
#include "cli/command_registry.h"
#include "cli/testbed_commands/cluster_options.h"
#include "cli/testbed_commands/descriptions.h"
#include "testbed/hosts/history_transfer.h"
#include "testbed/last_mile/network_namespace.h"
#include "testbed/report.h"
#include "testbed/scenario_runner.h"
#include "testbed/shutdown_signal.h"

namespace zephyr {
namespace {

struct RunCommandOptions {
  std::filesystem::path scenario_path;
  std::filesystem::path report_path;
  std::filesystem::path history_path;
  std::optional<uint64_t> seed;
  std::optional<bool> has_shared_connections;
  RunOptions run;
};

/// Finds a mistyped output path before the run instead of after it.
void check_parent_directory(const std::filesystem::path& path) {
  if (path.has_parent_path() && !std::filesystem::is_directory(path.parent_path())) {
    throw_error("cannot write {}: its directory does not exist", path.string());
  }
}

RunRecord record_run(const Scenario& scenario, RunOptions options) {
  std::filesystem::path temporary_directory;
  if (options.cluster.state_directory.empty()) {
    temporary_directory = std::filesystem::temp_directory_path() /
                          fmt::format("zephyr-run-{:016x}", generate_random_uint64());
    options.cluster.state_directory = temporary_directory;
  }
  const absl::Cleanup remove_temporary_directory = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(temporary_directory, ignored_error);
  };
  return run_scenario(scenario, std::move(options));
}

/// Runs this machine's share. With a report path, returns the whole run's report on the first host.
std::optional<Report> run_on_hosts(const Scenario& scenario, const RunCommandOptions& options) {
  // The machines end within seconds of each other, and then encode their histories.
  constexpr Duration history_timeout = 60s;
  const HostOptions& hosts = options.run.cluster.hosts;
  const std::string first_host =
      parse_host_list(hosts.entries, scenario, hosts.client_host_count).front().address;
  std::optional<HistoryReceiver> receiver;
  if (!options.report_path.empty() && hosts.local_index == 0) {
    receiver.emplace(hosts.resolve_address(get_listen_host(first_host), RunnerPort::histories),
                     options.run.start_time_s);
  }
  {
    RunRecord record = record_run(scenario, options.run);
    write_run_record(options.history_path, record);
  }
  if (receiver) {
    std::vector<std::filesystem::path> paths =
        receiver->receive_histories(options.history_path, hosts.entries.size(), history_timeout);
    paths.push_back(options.history_path);
    return check_history_files(paths, false);
  }
  if (options.report_path.empty()) {
    fmt::print("wrote {}; pass every machine's history to `zephyr check`\n",
               options.history_path.string());
  } else {
    send_history(options.history_path, hosts.resolve_address(first_host, RunnerPort::histories),
                 options.run.start_time_s, hosts.local_index);
    fmt::print("sent {} to {}, which writes the report\n", options.history_path.string(),
               first_host);
  }
  return std::nullopt;
}

Report run_on_this_machine(const Scenario& scenario, const RunCommandOptions& options) {
  RunRecord record = record_run(scenario, options.run);
  if (!options.history_path.empty()) {
    write_run_record(options.history_path, record);
  }
  return create_report(scenario, record);
}

void execute_run_command(const RunCommandOptions& options) {
  Scenario scenario = load_scenario(options.scenario_path);
  scenario.seed = options.seed.value_or(scenario.seed);
  scenario.has_shared_connections =
      options.has_shared_connections.value_or(scenario.has_shared_connections);
  check_parent_directory(options.report_path);
  check_parent_directory(options.history_path);
  if (scenario.has_last_mile() && options.run.cluster.hosts.entries.empty()) {
    isolate_process_network();
  }
  install_shutdown_handlers();
  raise_descriptor_limit();

  const std::optional<Report> report = options.run.cluster.hosts.entries.empty()
                                           ? run_on_this_machine(scenario, options)
                                           : run_on_hosts(scenario, options);
  const Verdict verdict = report ? publish_report(*report, options.report_path) : Verdict::passed;
  if (verdict != Verdict::passed) {
    throw CLI::RuntimeError(std::to_underlying(verdict));
  }
}

void define_run_command(CLI::App& command) {
  command.description(testbed_command_descriptions.at("run"));
  const auto options = std::make_shared<RunCommandOptions>();
  command.add_option("scenario", options->scenario_path, "Scenario file")->required();
  command.add_option(
      "--report", options->report_path,
      "JSON report to write; with --hosts, the first host collects the histories for it");
  CLI::Option* history = command.add_option("--history", options->history_path,
                                            "History file to write, for `zephyr check`");
  command.add_option("--seed", options->seed, "Replaces the scenario's seed");
  command.add_option(
      "--state-dir", options->run.cluster.state_directory,
      "Keep the relays' logs, metrics and data here; default: a temporary directory");
  command.add_option("--load-threads", options->run.load_thread_count,
                     "Threads of the load generator; default: derived from the workload");
  command
      .add_option("--clients-per-connection", options->run.clients_per_connection,
                  "The most clients on a shared connection; more need fewer packets")
      ->check(CLI::Range(64, 4096))
      ->capture_default_str();
  // `add_flag` would take the optional for a counter, and set it to 0.
  command.add_flag_function(
      "--shared-connections,!--connection-per-client",
      [options](int64_t count) { options->has_shared_connections = count > 0; },
      "Replaces the scenario's shared_connections: 64 clients share a TCP connection, "
      "or each connects as a phone does");
  command
      .add_option("--tls-certificate", options->run.cluster.certificate_file,
                  "Connect the clients over TLS, with this self-signed PEM certificate and key")
      ->check(CLI::ExistingFile);
  CLI::Option* hosts = add_cluster_options(command, options->run.cluster);
  CLI::Option* start_time = command.add_option("--start-time", options->run.start_time_s,
                                               "Unix time at which the workload starts");
  hosts->needs(history, start_time);
  start_time->needs(hosts);
  command.callback([options] { execute_run_command(*options); });
}

const CommandRegistration run_registration("run", define_run_command);

}  // namespace
}  // namespace zephyr
