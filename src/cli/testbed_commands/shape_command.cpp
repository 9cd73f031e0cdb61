#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/asio/ip/address_v4.hpp>
#include <boost/asio/signal_set.hpp>
#include <iostream>

#include "base/file_io.h"
#include "cli/command_registry.h"
#include "cli/testbed_commands/descriptions.h"
#include "testbed/last_mile/last_mile_shaper.h"
#include "testbed/last_mile/profile_parser.h"
#include "testbed/report.h"

namespace zephyr {
namespace {

namespace asio = boost::asio;

/// The shell's conventions.
constexpr int not_executable_exit_code = 127;
constexpr int first_signal_exit_code = 128;

struct ShapeOptions {
  std::string profile_name;
  std::vector<std::string> settings;
  uint64_t seed = 1;
  bool has_private_loopback = false;
  std::filesystem::path counters_path;
  std::vector<std::string> device_names;
  std::vector<std::string> command;
};

LastMileProfile make_profile(const ShapeOptions& options) {
  toml::table document;
  if (!options.profile_name.empty()) {
    document.insert("base", options.profile_name);
  }
  for (const std::string& setting : options.settings) {
    apply_toml_override(document, setting);
  }
  TomlTable table(document);
  return read_profile(table, get_builtin_profiles());
}

/// The child keeps the standard streams, and is killed if this process ends first.
pid_t start_command(std::vector<std::string> command, uint32_t gateway_address) {
  const pid_t pid = fork();
  if (pid < 0) {
    throw_error("cannot start {}: {}", command.front(), std::strerror(errno));
  }
  if (pid > 0) {
    return pid;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setenv("ZEPHYR_GATEWAY", asio::ip::address_v4(gateway_address).to_string().c_str(), 1);
  std::vector<char*> arguments;
  std::ranges::transform(command, std::back_inserter(arguments),
                         [](std::string& argument) { return argument.data(); });
  arguments.push_back(nullptr);
  execvp(arguments.front(), arguments.data());
  fmt::print(stderr, "cannot execute {}: {}\n", command.front(), std::strerror(errno));
  _exit(not_executable_exit_code);
}

/// Passes the other `signals` on to `child`, and returns its exit code.
int run_until_exit(asio::io_context& context, asio::signal_set& signals, pid_t child) {
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    int signal_number = 0;
    signals.async_wait(
        [&](const boost::system::error_code&, int number) { signal_number = number; });
    while (signal_number == 0) {
      context.run_one();
    }
    if (signal_number != SIGCHLD) {
      kill(child, signal_number);
    }
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : first_signal_exit_code + WTERMSIG(status);
}

void execute_shape_command(ShapeOptions options) {
  if (options.command.empty() && options.device_names.empty()) {
    throw CLI::RequiredError("A command after --, or --devices,");
  }
  const LastMileProfile profile = make_profile(options);
  TunPair devices = options.command.empty() ? TunPair{create_tun_device(options.device_names[0]),
                                                      create_tun_device(options.device_names[1])}
                                            : enter_client_namespace(!options.has_private_loopback);
  const uint32_t gateway_address = devices.gateway_address;
  asio::io_context context(1);
  LastMileShaper shaper(context, std::move(devices), {profile, options.seed, Clock().get_time()});
  asio::signal_set signals(context, SIGINT, SIGTERM, SIGCHLD);
  int exit_code = 0;
  if (options.command.empty()) {
    std::cout << "ready\n" << std::flush;
    signals.async_wait([&](const boost::system::error_code&, int) { context.stop(); });
    context.run();
  } else {
    exit_code = run_until_exit(context, signals, start_command(options.command, gateway_address));
    // The command's last packets are still in flight.
    context.run_for(
        from_milliseconds(profile.conditions.round_trip_ms + profile.conditions.queue_ms));
  }
  if (!options.counters_path.empty()) {
    const LastMileCounters counters = shaper.get_counters();
    const Report report{{"downlink", describe_link_counters(counters.downlink)},
                        {"uplink", describe_link_counters(counters.uplink)},
                        {"lagging_packets", counters.lagging_packet_count}};
    write_file_atomically(options.counters_path, report.dump(2) + "\n");
  }
  if (exit_code != 0) {
    throw CLI::RuntimeError(exit_code);
  }
}

void define_shape_command(CLI::App& command) {
  command.description(testbed_command_descriptions.at("shape"));
  const auto options = std::make_shared<ShapeOptions>();
  std::vector<std::string> names;
  std::ranges::transform(get_builtin_profiles(), std::back_inserter(names), &LastMileProfile::name);
  command.add_option("--profile", options->profile_name, "Built-in profile to start from")
      ->check(CLI::IsMember(names));
  command
      .add_option_function<std::string>(
          "--set", [options](const std::string& setting) { options->settings.push_back(setting); },
          "KEY=VALUE, as in a [[profiles]] table")
      ->trigger_on_parse();
  command.add_option("--seed", options->seed, "Seed of loss, jitter and stalls")
      ->capture_default_str();
  command.add_flag("--private-loopback", options->has_private_loopback,
                   "127.0.0.1 is the command's own; it reaches servers at $ZEPHYR_GATEWAY");
  command.add_option("--counters", options->counters_path, "JSON packet counters to write at exit");
  CLI::Option* program =
      command.add_option("command", options->command, "Program and arguments, after --");
  command
      .add_option("--devices", options->device_names,
                  "Only create and join two TUN devices: the server's end and the client's")
      ->expected(2)
      ->excludes(program);
  command.callback([options] { execute_shape_command(*options); });
}

const CommandRegistration shape_registration("shape", define_shape_command);

}  // namespace
}  // namespace zephyr
