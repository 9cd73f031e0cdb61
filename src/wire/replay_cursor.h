#pragma once

#include <span>
#include <string>
#include <string_view>

#include "wire/replay_timeline.h"

/// A replay cursor is the encoded state of the timeline after a stream's trimmed segments. The
/// catalog stores it, so that the remaining playlist entries keep their times and sequence numbers.
/// It is empty before the first trim. Each `ReplayCursor` in it typically has 400 bytes, and at
/// most 4 kB; a stream has more than one only if late segments have been trimmed.
namespace zephyr {

/// For the playlists whose `sorted_end` is in one range; see `replay_order.h`.
struct ReplayCursor {
  TimelineState joined_state;
  /// For the playlists that ignore all `MediaInfo`, and so have one entry for each stored segment.
  TimelineState stored_state;
  /// Inclusive.
  uint64_t first_sorted_end = 0;
  uint64_t last_sorted_end = UINT64_MAX;
};

/// Ascending and not empty. The first range starts at 0, and the last one ends at `UINT64_MAX`.
using ReplayCursors = std::vector<ReplayCursor>;

/// Beyond this, a trim drops the ranges of the oldest playlists.
inline constexpr size_t max_replay_cursor_count = 8;

/// Advances `cursor` from `previous_trim_point` over the leading entries of each playlist whose ids
/// are below `trim_point`. `timeline` has at least the positions with such ids, and the first other
/// one after each of them. Deterministic. An invalid `cursor` counts as an empty one.
void advance_replay_cursor(std::string& cursor, std::span<const TimelineEntry> timeline,
                           const SegmentId& previous_trim_point, const SegmentId& trim_point);

std::string encode_replay_cursors(ReplayCursors cursors);

/// Returns nothing for an unknown version or invalid values.
std::optional<ReplayCursors> parse_replay_cursors(StreamId stream, std::string_view cursor);

/// Null if a trim has dropped the range of `sorted_end`.
const ReplayCursor* find_replay_cursor(const ReplayCursors& cursors, uint64_t sorted_end);

}  // namespace zephyr
