#pragma once

#include "edge/connection.h"

namespace zephyr {

class NativeCarrier;

/// Serves the native protocol directly on TCP.
std::unique_ptr<ConnectionHandler> create_native_handler(Connection& connection);

/// Serves the native protocol with output through `carrier`. The handler's input is unwrapped.
std::unique_ptr<ConnectionHandler> create_carrier_handler(Connection& connection,
                                                          std::unique_ptr<NativeCarrier> carrier);

}  // namespace zephyr
