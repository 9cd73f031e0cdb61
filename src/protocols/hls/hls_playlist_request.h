#pragma once

#include "protocols/hls/hls_request.h"

namespace zephyr {

/// Answers a request for `index.m3u8`. Long playlists are formatted on the thread of `responder`.
void serve_hls_playlist(HttpExchange& exchange, const StreamName& name,
                        BackgroundResponder& responder);

}  // namespace zephyr
