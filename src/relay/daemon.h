#pragma once

#include "relay/relay_config.h"

namespace zephyr {

/// Runs one relay in this process until SIGINT or SIGTERM. Throws if it cannot start.
void run_daemon(RelayArguments arguments);

}  // namespace zephyr
