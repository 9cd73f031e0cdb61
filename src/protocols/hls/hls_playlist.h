#pragma once

#include <string>

#include "protocols/hls/hls_format.h"

namespace zephyr {

struct HlsPlaylistOptions {
  HlsFormat format;
  HlsPlayer player;
  /// Players reload this playlist, or did so while it was running. It ends with no late part.
  bool is_reloaded = false;
  std::string grant;
  bool allows_partial = false;
  /// An edge of release 0.3.1 has redirected the player to this URL, and served its entries.
  bool has_older_pin = false;

  /// Returns the parameters that each URL gets, since players do not repeat those of the playlist.
  [[nodiscard]] std::string format_query() const;
};

/// Returns how to build the whole of `entry` in `options.format`.
HlsSegmentPlan create_segment_plan(const JoinedEntry& entry, const GenerationRange& generations,
                                   const HlsPlaylistOptions& options);

/// Returns the media playlist (RFC 8216) of `recording`, or an empty string if it has no entry. A
/// running playlist has no end and omits the last entry, which can still grow. With the same
/// `options`, a later state of the catalog only appends entries, removes the first ones, and
/// changes `EXT-X-GAP` tags.
std::string format_hls_playlist(HlsRecording recording, const HlsPlaylistOptions& options);

}  // namespace zephyr
