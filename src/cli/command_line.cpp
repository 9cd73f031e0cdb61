#include <fmt/core.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <regex>

#include "cli/command_registry.h"

namespace zephyr {
namespace {

/// CLI11 takes an empty number for 0, and an integer with a leading zero for octal.
void require_decimal_numbers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    const bool is_integer = type.starts_with("INT") || type.starts_with("UINT");
    if (option->get_expected_min() == 0 || (!is_integer && !type.starts_with("FLOAT"))) {
      continue;
    }
    option->transform([is_integer](const std::string& text) {
      std::smatch match;
      if (text.empty() ||
          (is_integer && !std::regex_match(text, match, std::regex("([-+]?)0*([0-9]+)")))) {
        throw CLI::ValidationError(fmt::format("expected a decimal number, got \"{}\"", text));
      }
      return is_integer ? match.format("$1$2") : text;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    require_decimal_numbers(*subcommand);
  }
}

}  // namespace

int run_command_line(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_color_mt("zephyr"));
  spdlog::cfg::load_env_levels();

  CLI::App app{"Zephyr: a live-video backbone", "zephyr"};
  app.set_version_flag("--version", ZEPHYR_VERSION);
  app.require_subcommand(0, 1);
  // The commands test only the presence of a flag, so `--all=false` would mean `--all`.
  app.option_defaults()->disable_flag_override();
  for (const auto& [name, define_command] : get_command_registry()) {
    define_command(*app.add_subcommand(name));
  }
  require_decimal_numbers(app);
  try {
    app.parse(argc, argv);
    if (app.get_subcommands().empty()) {
      fmt::print(stderr, "{}", app.help());
      return 1;
    }
  } catch (const CLI::Error& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "zephyr: {}\n", error.what());
    return 1;
  }
  return 0;
}

}  // namespace zephyr
