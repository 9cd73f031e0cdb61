#pragma once

#include <string>
#include <string_view>

#include "wire/replay_timeline.h"

/// A replay cursor is the encoded `ReplayCursor` after a stream's trimmed segments. The catalog
/// stores it, so that the remaining playlist entries keep their times and sequence numbers. It is
/// empty before the first trim, typically has 400 bytes, and is at most 4 kB.
namespace zephyr {

struct ReplayCursor {
  TimelineState joined_state;
  /// For the playlists that ignore all `MediaInfo`, and so have one entry for each stored segment.
  TimelineState stored_state;
};

/// Advances `cursor` over `trimmed`, the first remaining segment. Deterministic. An invalid
/// `cursor` counts as an empty one.
void advance_replay_cursor(std::string& cursor, const TimelineEntry& trimmed);

std::string encode_replay_cursor(ReplayCursor cursor);

/// Returns nothing for an unknown version or invalid values.
std::optional<ReplayCursor> parse_replay_cursor(StreamId stream, std::string_view cursor);

}  // namespace zephyr
