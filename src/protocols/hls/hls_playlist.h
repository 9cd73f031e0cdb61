#pragma once

#include <span>
#include <string>

#include "base/edge_messages.h"
#include "protocols/hls/hls_player.h"
#include "protocols/hls/hls_playlist_checkpoint.h"
#include "protocols/hls/hls_playlist_pin.h"

namespace zephyr {

/// If false, a playlist lists `segments` as they are stored.
bool has_media_info(std::span<const SegmentInfo> segments);

/// Returns the media playlist (RFC 8216) of `segments`, which are in id order and not empty. While
/// the broadcast runs, the playlist has no end and omits the last HLS segment, which can still
/// grow; the result is empty if that leaves none. A non-empty `grant` is added to each URL, since
/// players do not repeat the query of the playlist. Fails if HLS carries none of the codecs.
/// With a `pin` whose anchor is in `segments`, the result continues the pinned playlist.
Result<std::string> format_hls_playlist(std::span<const SegmentInfo> segments, bool is_running,
                                        std::string_view grant,
                                        const std::optional<HlsPlaylistPin>& pin = std::nullopt,
                                        const HlsPlayer& player = {});

/// Returns nothing if the running playlist of `segments` has no entry, or lists stored segments.
std::optional<HlsPlaylistPin> create_playlist_pin(std::span<const SegmentInfo> segments,
                                                  const HlsPlayer& player = {});

/// Moves the anchor of `pin` to the last entry of the running playlist of `segments`, and leaves
/// its gaps unchanged. Returns nothing under the conditions of `create_playlist_pin`.
std::optional<HlsPlaylistCheckpoint> locate_playlist_end(std::span<const SegmentInfo> segments,
                                                         HlsPlaylistPin pin,
                                                         const HlsPlayer& player);

}  // namespace zephyr
