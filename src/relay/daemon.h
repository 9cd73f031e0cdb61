#pragma once

#include <csignal>

#include "relay/relay_config.h"

namespace zephyr {

/// Blocks the signals that `run_daemon` handles, in this thread and in later ones, and returns
/// them. A signal that arrives while a relay starts therefore waits until the relay can handle it.
sigset_t block_daemon_signals();

/// Runs one relay in this process until SIGINT or SIGTERM. Throws if it cannot start.
void run_daemon(RelayArguments arguments);

}  // namespace zephyr
