#pragma once

#include "protocols/webrtc/webrtc_session.h"

namespace zephyr {

/// Starts a publisher's session, which responds to `request` once the stream's epoch is read. On
/// failure, `request.respond` has not been called.
std::expected<void, PublisherClosed> start_whip_session(WebrtcEndpoint& endpoint,
                                                        WebrtcRequest request,
                                                        std::string_view token);

}  // namespace zephyr
