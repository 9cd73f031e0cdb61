#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "cli/admin_client.h"
#include "cli/command_registry.h"

// `events`: the list of docs/guides/events.md.
namespace zephyr {
namespace {

constexpr Duration event_poll_interval = 250ms;

struct EventsOptions {
  AdminClient admin;
  std::string cursor;
  bool follows = false;
};

void print_events(EventsOptions& options) {
  nlohmann::json unreachable_cells = nlohmann::json::array();
  for (bool has_more = true; has_more || options.follows;) {
    std::this_thread::sleep_for(has_more ? Duration::zero() : event_poll_interval);
    const nlohmann::json page =
        options.admin.get_document("/v1/events?limit=10000&after=" + options.cursor);
    if (page.at("has_expired_events")) {
      spdlog::warn("some events after the cursor have expired");
    }
    for (const nlohmann::json& event : page.at("events")) {
      fmt::print("{}\n", event.dump());
    }
    std::fflush(stdout);
    if (std::exchange(unreachable_cells, page.at("unreachable_cells")) != unreachable_cells) {
      spdlog::warn("unreachable cells: {}", unreachable_cells.dump());
    }
    options.cursor = page.at("next_cursor");
    has_more = page.at("has_more");
  }
  fmt::print(stderr, "continue with --after={}\n", options.cursor);
  if (!unreachable_cells.empty()) {
    throw_error("events may be missing; unreachable cells: {}", unreachable_cells.dump());
  }
}

void define_events_command(CLI::App& command) {
  command.description("Print the events of the whole network's broadcasts, as lines of JSON");
  const auto options = std::make_shared<EventsOptions>();
  options->admin.add_options(command);
  command.add_option("--after", options->cursor, "The cursor that an earlier run has printed");
  command.add_flag("--follow", options->follows, "Wait for further events");
  command.callback([options] { print_events(*options); });
}

const CommandRegistration events_registration{"events", define_events_command};

}  // namespace
}  // namespace zephyr
