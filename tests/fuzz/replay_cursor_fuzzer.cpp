#include "fuzz_input.h"
#include "wire/replay_cursor.h"

namespace zephyr {

/// Replay cursors, which the catalog stores and sends to other nodes.
void run_fuzz_input(ByteSpan input) {
  std::string cursor(to_string_view(input));
  if (const auto state = parse_replay_cursors({}, cursor)) {
    require_property(parse_replay_cursors({}, encode_replay_cursors(*state)).has_value(),
                     "an encoded cursor parses");
  }
  const MediaInfo info{{.video = {0s, 2'000'000, 0, Codec::h264, KeyframePosition::first}}};
  const TimelineEntry entry{
      .position = 3, .is_late = true, .info = {.id = {.index = 1}, .media_info = info}};
  advance_replay_cursor(cursor, {&entry, 1}, {}, {.index = 2});
}

}  // namespace zephyr
