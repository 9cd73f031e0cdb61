#pragma once

#include "protocols/hls/hls_request.h"

namespace zephyr {

enum class HlsMediaType : uint8_t { initialization, mp4_segment, transport_stream_segment };

/// Answers a request for `init.mp4`, or for the segment whose file name starts with `segment_name`.
/// The conversion runs on the thread of `responder`.
void serve_hls_media(HttpExchange& exchange, const StreamName& name, BackgroundResponder& responder,
                     HlsMediaType type, std::string_view segment_name);

}  // namespace zephyr
