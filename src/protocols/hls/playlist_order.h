#pragma once

#include "protocols/hls/hls_format.h"
#include "wire/replay_cursor.h"

namespace zephyr {

/// How one playlist uses the positions of a listing. See `HlsFormat` and `HlsRecording`.
struct PlaylistOrder {
  uint64_t sorted_end = UINT64_MAX;
  std::optional<AwaitedResumption> resumption;
  bool is_running = false;
  bool is_last_part_closed = false;
  /// The playlist was opened with positions that the listing's stale order lacks.
  bool lacks_positions = false;
};

/// Puts `listing.timeline` into the order of the playlist of `generations`. `pinned_format` is set
/// for a reload. A new playlist has the recording in id order.
PlaylistOrder order_playlist(SegmentsListed& listing, const ReplayCursors& cursors,
                             const GenerationRange& generations,
                             const std::optional<HlsFormat>& pinned_format);

}  // namespace zephyr
