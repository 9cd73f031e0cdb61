#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string>

namespace zephyr {

/// Declares a subcommand's description, options and callback. The callback reports a failure by
/// throwing: `run_command_line` prints `what()` and exits with 1, or with the code of a
/// `CLI::RuntimeError`.
using CommandDefinition = std::function<void(CLI::App& command)>;

inline std::map<std::string, CommandDefinition>& get_command_registry() {
  static std::map<std::string, CommandDefinition> registry;
  return registry;
}

/// Each subcommand's source file holds one instance at namespace scope.
struct CommandRegistration {
  CommandRegistration(const std::string& name, CommandDefinition definition) {
    get_command_registry().emplace(name, std::move(definition));
  }
};

/// Runs the registered command that `argv` selects, and returns the exit code.
int run_command_line(int argc, char** argv);

}  // namespace zephyr
