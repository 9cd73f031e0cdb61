#pragma once

#include "edge/edge_server.h"
#include "protocols/http/http_router.h"
#include "protocols/webrtc/webrtc_config.h"

namespace zephyr {

/// Serves WHIP and WHEP on the workers of `server`, and adds their routes to `router`. Returns the
/// bound UDP port, or throws.
uint16_t add_webrtc_service(EdgeServer& server, const WebrtcConfig& config, HttpRouter& router);

}  // namespace zephyr
