#pragma once

#include "protocols/http/http_router.h"

namespace zephyr {

class QuicService;

/// Serves the native protocol over WebSocket at `/v1/native`. Each message of the edge is one
/// binary WebSocket message; a client may split its bytes anywhere. `POST /v1/native/close` ends
/// the QUIC session whose token is its body.
void add_websocket_route(HttpRouter& router, QuicService* quic = nullptr);

}  // namespace zephyr
