#pragma once

#include "protocols/webrtc/webrtc_session.h"

namespace zephyr {

/// Starts an authorized viewer's session, which responds to `request` once it knows whether WebRTC
/// can play the stream. Fails without a response if the edge is full or draining.
Result<void> start_whep_session(WebrtcEndpoint& endpoint, WebrtcRequest request);

}  // namespace zephyr
