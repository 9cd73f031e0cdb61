#pragma once

#include "protocols/hls/hls_player.h"
#include "protocols/hls/hls_recording.h"

namespace zephyr {

/// What is decided when a playlist is created, because later segments must not change it. The URL
/// that players reload carries it, so any edge continues the playlist without state.
struct HlsFormat {
  bool is_transport_stream = false;
  /// Into `target_durations`.
  size_t target_index = target_durations.size() - 1;
  /// Empty for a track that the playlist omits. Serves the entries that have no usable source.
  TrackMap<std::optional<TrackSource>> first_sources;
  /// A segment had no `MediaInfo`. Its store may still supply that, so the playlist ignores all.
  bool lists_stored_segments = false;
  /// See `replay_order.h`.
  uint64_t sorted_end = 0;
  std::optional<AwaitedResumption> resumption;

  /// Returns the audio codecs that `player` can play in this format.
  [[nodiscard]] AudioSelection select_audio(const HlsPlayer& player) const;

  bool operator==(const HlsFormat&) const = default;
};

/// Fails if HLS carries none of the codecs of `recording`.
Result<HlsFormat> select_hls_format(const HlsRecording& recording, const HlsPlayer& player);

/// The result needs no percent-encoding in a query.
std::string encode_hls_format(const HlsFormat& format);
std::optional<HlsFormat> parse_hls_format(StreamId stream, std::string_view text);

}  // namespace zephyr
