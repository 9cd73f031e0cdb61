#pragma once

#include "protocols/hls/hls_request.h"

namespace zephyr {

/// Answers `GET /replay/STREAM/recording.mp4`.
void serve_download(HttpExchange& exchange, const StreamName& name, BackgroundResponder& responder);

}  // namespace zephyr
