#pragma once

#include "base/edge_messages.h"
#include "protocols/hls/hls_playlist_pin.h"

/// A stored segment can appear after later ones: by backfill, or when its edge is reachable again.
/// A pinned playlist that was served without it must stay without it (RFC 8216, 6.2.1).
namespace zephyr {

/// About 1 kB of a URL. An older gap is rarely filled.
inline constexpr size_t max_pinned_gap_count = 16;

/// Returns at most `max_count` gaps of `segments`, newest first.
std::vector<HlsPlaylistGap> list_pinned_gaps(std::span<const SegmentInfo> segments,
                                             size_t max_count = max_pinned_gap_count);

/// Identifies many more gaps of `segments`, newest first, so that an edge can tell them from one
/// that a deletion has opened since. The result needs no percent-encoding in a query.
std::string format_gap_digests(std::span<const SegmentInfo> segments);

/// The result needs no percent-encoding in a query.
std::string format_playlist_gaps(std::span<const HlsPlaylistGap> gaps);
std::optional<std::vector<HlsPlaylistGap>> parse_playlist_gaps(
    StreamId stream, std::string_view text, size_t max_count = max_pinned_gap_count);

/// Removes from `segments` what the playlist of `pin` has skipped and what precedes a deleted
/// segment. `segments` are in id order and contain the anchor of `pin`.
void remove_late_segments(const HlsPlaylistPin& pin, std::vector<SegmentInfo>& segments);

}  // namespace zephyr
