#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "base/edge_messages.h"
#include "protocols/hls_playlist_pin.h"

/// A stored segment can appear after later ones: by backfill, or when its edge is reachable again.
/// A pinned playlist that was served without it must stay without it (RFC 8216, 6.2.1).
namespace zephyr {

/// Returns the newest gaps of `segments`, as many as a URL carries.
std::vector<HlsPlaylistGap> list_pinned_gaps(std::span<const SegmentInfo> segments);

/// Identifies many more gaps of `segments`, newest first, so that an edge can tell them from one
/// that a deletion has opened since. The result needs no percent-encoding in a query.
std::string format_gap_digests(std::span<const SegmentInfo> segments);

/// The result needs no percent-encoding in a query.
std::string format_playlist_gaps(std::span<const HlsPlaylistGap> gaps);
std::optional<std::vector<HlsPlaylistGap>> parse_playlist_gaps(StreamId stream,
                                                               std::string_view text);

/// The gaps that one edge has served after the creation of each pin, which no URL can carry.
/// Thread-safe.
class HlsServedGaps {
 public:
  /// Removes from `segments` what the playlist of `pin` has skipped and what precedes a deleted
  /// segment, and records the gaps that remain. `segments` are in id order and contain the anchor
  /// of `pin`.
  void remove_late_segments(const HlsPlaylistPin& pin, std::vector<SegmentInfo>& segments);

 private:
  using Key = std::pair<StreamId, std::string>;

  std::mutex mutex_;
  absl::flat_hash_map<Key, std::vector<HlsPlaylistGap>> gaps_;
  /// The keys of `gaps_`, oldest first.
  std::deque<Key> keys_;
};

}  // namespace zephyr
