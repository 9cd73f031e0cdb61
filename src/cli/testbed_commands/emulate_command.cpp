#include <algorithm>
#include <iostream>
#include <thread>

#include "cli/command_registry.h"
#include "cli/testbed_commands/descriptions.h"
#include "testbed/emulator/emulator_process.h"
#include "testbed/scenario_keys.h"
#include "testbed/shutdown_signal.h"

namespace zephyr {
namespace {

struct EmulateOptions {
  bool is_piped = false;
  std::string listen_address = "127.0.0.1:0";
  std::string target_address;
  LinkConditions conditions;
  uint64_t seed = 1;
};

void emulate_flow(const EmulateOptions& options) {
  if (options.target_address.empty()) {
    throw CLI::RequiredError("--target");
  }
  install_shutdown_handlers();
  LinkEmulator emulator({options.conditions, options.conditions}, options.seed, 1);
  const SocketAddress address =
      emulator.add_flow(get_value_or_throw(SocketAddress::resolve(options.listen_address)),
                        get_value_or_throw(SocketAddress::resolve(options.target_address)));
  emulator.start_forwarding();
  std::cout << nlohmann::json{{"listen", address.to_string()}} << '\n' << std::flush;
  while (!is_shutdown_requested()) {
    std::this_thread::sleep_for(20ms);
  }
  std::cout << nlohmann::json(emulator.get_statistics()) << '\n';
}

void define_emulate_command(CLI::App& command) {
  command.description(testbed_command_descriptions.at("emulate"));
  const auto options = std::make_shared<EmulateOptions>();
  command.add_option("--listen", options->listen_address, "HOST:PORT that the client sends to")
      ->capture_default_str();
  command.add_option("--target", options->target_address, "HOST:PORT of the server");
  for (const LinkKey& key : link_keys) {
    std::string name(key.name);
    std::ranges::replace(name, '_', '-');
    command.add_option("--" + name, options->conditions.*key.field, "As in a [[links]] table")
        ->check(CLI::Range(key.minimum, key.maximum))
        ->capture_default_str();
  }
  command.add_option("--seed", options->seed, "Seed of loss and jitter")->capture_default_str();
  // Hidden: the mode in which `up` and `run` start their emulator.
  command.add_flag("--piped", options->is_piped)->group("");
  command.callback([options] {
    if (options->is_piped) {
      serve_emulator_requests(std::cin, std::cout);
    } else {
      emulate_flow(*options);
    }
  });
}

const CommandRegistration emulate_registration("emulate", define_emulate_command);

}  // namespace
}  // namespace zephyr
