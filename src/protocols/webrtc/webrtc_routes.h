#pragma once

#include <span>

#include "protocols/http/http_router.h"
#include "protocols/webrtc/webrtc_endpoint.h"

namespace zephyr {

/// Indexed by worker.
using WebrtcEndpoints = std::span<const std::unique_ptr<WebrtcEndpoint>>;

/// Runs a task on any thread, once the datagrams that have arrived are posted to their endpoints.
using DatagramBarrier = std::function<void(std::function<void()>)>;

/// Adds `/live/STREAM/whip`, `/live/STREAM/whep` and the session URLs below them.
void add_webrtc_routes(HttpRouter& router, WebrtcEndpoints endpoints,
                       const DatagramBarrier& barrier);

}  // namespace zephyr
