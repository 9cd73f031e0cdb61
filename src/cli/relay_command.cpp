#include "cli/command_registry.h"
#include "relay/daemon.h"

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
  command.callback([arguments] { run_daemon(*arguments); });
}

const CommandRegistration registration{"relay", define_relay_command};

}  // namespace
}  // namespace zephyr
