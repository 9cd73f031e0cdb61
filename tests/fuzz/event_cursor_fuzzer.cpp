#include "fuzz_input.h"
#include "storage/events/event_reader.h"

namespace zephyr {

/// The cursor of `GET /v1/events`.
void run_fuzz_input(ByteSpan input) {
  if (const auto cursor = parse_event_cursor(to_string_view(input))) {
    const std::string text = format_event_cursor(*cursor);
    require_property(parse_event_cursor(text).transform(format_event_cursor) == text,
                     "a formatted cursor is parsed to itself");
  }
}

}  // namespace zephyr
