#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/command_registry.h"
#include "relay/daemon.h"
#include "relay/log_file_writer.h"
#include "relay/non_blocking_log_sink.h"

namespace zephyr {
namespace {

void define_relay_command(CLI::App& command) {
  const auto arguments = std::make_shared<RelayArguments>();
  command.description("Run one node; without a topology, a one-site deployment");
  command
      .add_option_function<std::string>(
          "--config", [arguments](const std::string& file) { arguments->config_file = file; },
          "TOML configuration file; default: relay.toml in the data directory, if it exists")
      ->check([](const std::string& file) { return file.empty() ? "the path is empty" : ""; });
  command.add_option("--data-dir", arguments->data_directory, "Directory for durable state")
      ->capture_default_str();
  command.add_option("--set", arguments->overrides, "Override a configuration key")
      ->type_name("KEY=VALUE");
  command.callback([arguments] {
    // A write beyond `RLIMIT_FSIZE` then fails like one to a full disk.
    std::signal(SIGXFSZ, SIG_IGN);
    // The helper's start must not prolong the time in which SIGHUP ends the process.
    block_daemon_signals();
    // Static, so that it also writes the message of an exception that ends the relay.
    static const LogFileWriter log_file_writer;
    spdlog::default_logger()->sinks() = {std::make_shared<NonBlockingLogSink>(stderr)};
    run_daemon(*arguments);
  });
}

const CommandRegistration relay_registration{"relay", define_relay_command};

}  // namespace
}  // namespace zephyr
