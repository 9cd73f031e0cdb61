#pragma once

#include "edge/connection.h"

namespace zephyr {

/// Serves the native protocol directly on TCP.
std::unique_ptr<ConnectionHandler> create_native_handler(Connection& connection);

}  // namespace zephyr
