#include <fmt/core.h>

#include "cli/command_registry.h"
#include "net/fault_socket.h"

namespace zephyr {
namespace {

struct FaultOptions {
  std::filesystem::path state_directory;
  std::string json_text;
};

void define_fault_command(CLI::App& command) {
  command.description("Apply one link, site, node or clock event to a running `zephyr up`");
  const auto options = std::make_shared<FaultOptions>();
  command.add_option("--state-dir", options->state_directory, "The cluster's state directory")
      ->required();
  command
      .add_option("event", options->json_text,
                  R"(JSON, such as {"type": "fail_link", "sites": ["sin", "fra"]})")
      ->required();
  command.callback([options] {
    fmt::print("applied {}\n", send_fault(options->state_directory, options->json_text));
  });
}

const CommandRegistration fault_registration("fault", define_fault_command);

}  // namespace
}  // namespace zephyr
