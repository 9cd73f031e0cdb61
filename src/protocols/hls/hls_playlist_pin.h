#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/media_info.h"

namespace zephyr {

/// Two stored segments that are neighbors in a playlist, but not consecutive in one session.
struct HlsPlaylistGap {
  SegmentId previous_id;
  SegmentId next_id;

  bool operator==(const HlsPlaylistGap&) const = default;
};

/// What the first response for a running broadcast decided. The URL that players reload carries
/// it, so that any edge continues that playlist (RFC 8216, 6.2.1) without state.
struct HlsPlaylistPin {
  /// The first stored segment; retention has deleted the start if another one is first.
  SegmentId first_id;
  /// The stored segment that starts the newest entry, which retention deletes last.
  SegmentId anchor_id;
  /// The timeline position and the sequence numbers of that entry.
  Duration anchor_time{};
  int64_t media_sequence = 0;
  int64_t discontinuity_sequence = 0;
  bool is_transport_stream = false;
  TrackMap<bool> has_track;
  /// In a query parameter of their own, which earlier releases ignore; see `hls_playlist_gaps.h`.
  std::vector<HlsPlaylistGap> gaps;
  /// The result of `format_gap_digests`, in another parameter. Empty in an earlier release's pin.
  std::optional<std::string> gap_digests;
  /// From a checkpoint, and in no URL: a running playlist omits the entries from this one on.
  std::optional<SegmentId> end_id;
};

/// The result needs no percent-encoding in a query.
std::string format_playlist_pin(const HlsPlaylistPin& pin);
std::optional<HlsPlaylistPin> parse_playlist_pin(StreamId stream, std::string_view text);

}  // namespace zephyr
