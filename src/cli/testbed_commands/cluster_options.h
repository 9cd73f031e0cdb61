#pragma once

#include <CLI/CLI.hpp>

#include "testbed/cluster.h"

namespace zephyr {

/// Adds the options that `up` and `run` share, and returns `--hosts`.
inline CLI::Option* add_cluster_options(CLI::App& command, ClusterOptions& options) {
  command.add_option("--set", options.relay_settings, "Relay setting KEY=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--upgrade-from", options.initial_executable,
                  "Executable that each relay runs until its first restart")
      ->check(CLI::ExistingFile);
  command.add_flag_callback(
      "--no-emulator", [&options] { options.uses_emulator = false; },
      "Leave delay, loss and link events to the real network");
  command
      .add_option_function<double>(
          "--emulator-tick-ms",
          [&options](double value) { options.emulator_tick_interval = from_milliseconds(value); },
          "Interval at which the emulator sends; default: 0.5")
      ->check(CLI::Range(0.1, 10.0));
  CLI::Option* secret_file =
      command.add_option("--secret-file", options.secret_file,
                         "Cluster secret of at least 32 characters; default: a new one");
  CLI::Option* hosts =
      command
          .add_option("--hosts", options.hosts.entries,
                      "All machines, as ADDRESS or ADDRESS=SITE+SITE, separated by commas")
          ->delimiter(',')
          ->allow_extra_args(false);
  CLI::Option* host_index =
      command
          .add_option("--host-index", options.hosts.local_index, "This machine's index in --hosts")
          ->needs(hosts);
  command.add_option("--base-port", options.hosts.base_port, "First port of a cluster on --hosts")
      ->capture_default_str()
      ->needs(hosts);
  command
      .add_option("--client-hosts", options.hosts.client_host_count,
                  "The first so many of --hosts run the clients, and the others the relays")
      ->needs(hosts);
  return hosts->needs(host_index, secret_file);
}

}  // namespace zephyr
