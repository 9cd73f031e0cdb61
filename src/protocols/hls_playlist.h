#pragma once

#include <span>
#include <string>

#include "base/edge_messages.h"

namespace zephyr {

/// Returns the media playlist (RFC 8216) of `segments`, which are in id order and not empty. While
/// the broadcast runs, the playlist has no end and omits the last HLS segment, which can still
/// grow; the result is empty if that leaves none. A non-empty `grant` is added to each URL, since
/// players do not repeat the query of the playlist. Fails if HLS carries none of the codecs.
Result<std::string> format_hls_playlist(std::span<const SegmentInfo> segments, bool is_running,
                                        std::string_view grant);

}  // namespace zephyr
