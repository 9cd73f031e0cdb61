#pragma once

#include <span>
#include <string>

#include "base/edge_messages.h"

namespace zephyr {

/// Returns a complete media playlist (RFC 8216) of `segments`, which are in id order. A new
/// publisher start or a missing index is marked as a discontinuity. A non-empty viewer `token` is
/// added to each URL, since players do not repeat the query of the playlist.
std::string format_hls_playlist(std::span<const SegmentInfo> segments, std::string_view token);

}  // namespace zephyr
