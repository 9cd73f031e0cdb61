#include <fmt/core.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/command_registry.h"

namespace zephyr {

int run_command_line(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_color_mt("zephyr"));
  spdlog::cfg::load_env_levels();

  CLI::App app{"Zephyr: a live-video backbone", "zephyr"};
  app.set_version_flag("--version", ZEPHYR_VERSION);
  app.require_subcommand(0, 1);
  for (const auto& [name, define_command] : get_command_registry()) {
    define_command(*app.add_subcommand(name));
  }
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
