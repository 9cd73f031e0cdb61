#include "fuzz_input.h"
#include "protocols/hls/hls_format.h"
#include "protocols/hls/replay_selection.h"

namespace zephyr {

/// The parameters of playlist and segment URLs.
void run_fuzz_input(ByteSpan input) {
  const std::string_view text = to_string_view(input);
  if (const auto format = parse_hls_format({}, text)) {
    require_property(parse_hls_format({}, encode_hls_format(*format)) == format,
                     "a format survives its encoding");
  }
  if (const auto selection = parse_replay_selection(text, {})) {
    const auto repeated = parse_replay_selection("?" + selection->format_query(), {});
    require_property(repeated && repeated->clip == selection->clip &&
                         repeated->generation == selection->generation,
                     "a selection survives its encoding");
  }
  if (const auto plan = parse_segment_plan({.index = 100}, text)) {
    require_property(!plan->list_segment_ids().empty(), "a plan names a stored segment");
  }
}

}  // namespace zephyr
