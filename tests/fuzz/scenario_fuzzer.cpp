#include "fuzz_input.h"
#include "testbed/scenario.h"

namespace zephyr {

/// Scenario files, which include the keys of topology files, and the events of `zephyr fault`.
void run_fuzz_input(ByteSpan input) {
  static const Scenario small_scenario = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/small.toml");
  const std::string_view text = to_string_view(input);
  try {
    if (text.starts_with('{')) {
      parse_json_event(text, small_scenario);
    } else {
      std::ignore = parse_scenario(text, "input.toml").make_topology();
    }
  } catch (const std::runtime_error& error) {
    require_property(*error.what() != '\0', "an error has a message");
  }
}

}  // namespace zephyr
