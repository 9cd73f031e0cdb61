#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/executable_paths.h"
#include "cli/command_registry.h"
#include "cli/testbed_commands/descriptions.h"

namespace zephyr {
namespace {

/// Replaces the program of this process, which keeps its id, descriptors and `arguments`.
void execute_testbed(char** arguments) {
  const std::string path = get_testbed_executable();
  execv(path.c_str(), arguments);
  throw_error("cannot execute {}, which contains this command: {}", path, std::strerror(errno));
}

void register_testbed_commands(char** arguments) {
  for (const auto& [name, description] : testbed_command_descriptions) {
    get_command_registry().emplace(name, [=](CLI::App& command) {
      command.description(description);
      command.preparse_callback([=](size_t /*argument_count*/) { execute_testbed(arguments); });
    });
  }
}

}  // namespace
}  // namespace zephyr

int main(int argc, char** argv) {
  zephyr::register_testbed_commands(argv);
  return zephyr::run_command_line(argc, argv);
}
