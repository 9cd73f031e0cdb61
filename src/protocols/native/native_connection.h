#pragma once

#include "edge/connection.h"

namespace zephyr {

class NativeCarrier;
class QuicService;

/// Serves the native protocol directly on TCP. With `quic`, it offers QUIC and accepts tunnels.
std::unique_ptr<ConnectionHandler> create_native_handler(Connection& connection, QuicService* quic);

/// Serves the native protocol with output through `carrier`. The handler's input is unwrapped.
std::unique_ptr<ConnectionHandler> create_carrier_handler(Connection& connection,
                                                          std::unique_ptr<NativeCarrier> carrier,
                                                          QuicService* quic);

}  // namespace zephyr
