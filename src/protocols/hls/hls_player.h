#pragma once

#include <string_view>

namespace zephyr {

/// What a player can do. The defaults are those of an unknown client.
struct HlsPlayer {
  bool seeks_in_mp4 = true;
  bool plays_mp3_from_mp4 = false;
  /// It ends a playlist whose last entry is a gap.
  bool ends_in_gap = false;
  /// hls.js stalls at a discontinuity unless both tracks end at one time before it.
  bool needs_aligned_tracks = false;
  /// It does not know `EXT-X-GAP`, skips the segment and reports success.
  bool ignores_gaps = false;
  /// It stalls where the AAC sample rate changes inside an MPEG-TS segment.
  bool needs_mp4_for_audio_changes = false;
};

/// Recognizes browsers, and libavformat, which ffmpeg and ffplay use, by their `User-Agent` header.
HlsPlayer parse_hls_player(std::string_view user_agent);

}  // namespace zephyr
