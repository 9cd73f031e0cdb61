#include "testbed/checker/violation_timeline.h"

#include <fmt/core.h>

#include <ranges>

namespace zephyr {
namespace {

/// Frames and gaps are listed in this interval around the violation; connections always.
constexpr TimeRange media_window{-500ms, 3s};

bool is_frame_of_epoch(const ViewerEvent& event, const Epoch& epoch) {
  return event.type == ViewerEvent::Type::frame && event.epoch == epoch;
}

/// True for a frame between two other frames of its session.
bool is_inner_frame(const std::vector<ViewerEvent>& events, size_t index) {
  return index > 0 && index + 1 < events.size() &&
         is_frame_of_epoch(events[index - 1], events[index].epoch) &&
         is_frame_of_epoch(events[index + 1], events[index].epoch);
}

std::string describe_frame(const std::vector<const SessionHistory*>& sessions,
                           const ViewerEvent& event) {
  std::string text =
      fmt::format("{}frame {} of attempt {}",
                  event.type == ViewerEvent::Type::decode_only_frame ? "decode-only " : "",
                  event.first.value, event.epoch.attempt);
  for (const SessionHistory* session : sessions) {
    if (session->epoch == event.epoch && event.first.value < session->frames.size()) {
      const Duration age = event.time - session->frames[event.first.value].get_send_time();
      text += fmt::format(", {:.0f} ms old", to_milliseconds(age));
    }
  }
  return text;
}

}  // namespace

ViolationTimelines::ViolationTimelines(const Scenario& scenario, const History& history,
                                       const std::vector<Violation>& violations)
    : topology_(scenario.make_topology()) {
  for (const Violation& violation : violations) {
    if (violation.stream) {
      clients_.try_emplace(*violation.stream);
    }
  }
  for (const SessionHistory& session : history.sessions) {
    if (const auto entry = clients_.find(session.stream); entry != clients_.end()) {
      entry->second.sessions.push_back(&session);
    }
  }
  for (const ViewerHistory& viewer : history.viewers) {
    if (const auto entry = clients_.find(viewer.stream); entry != clients_.end()) {
      entry->second.viewers.emplace(viewer.viewer_id, &viewer);
    }
  }
}

std::vector<std::string> ViolationTimelines::list_events(const Violation& violation) const {
  if (!violation.stream) {
    return {};
  }
  const Clients& clients = clients_.at(*violation.stream);
  Events events;
  for (const SessionHistory* session : clients.sessions) {
    const std::string edge = topology_.format_node(session->edge);
    events.emplace(session->connect_time, "publisher connects to " + edge);
    if (session->accept_time) {
      events.emplace(*session->accept_time,
                     fmt::format("{} accepts attempt {}", edge, session->epoch.attempt));
    }
  }
  if (violation.viewer_id) {
    const auto [first, last] = clients.viewers.equal_range(*violation.viewer_id);
    for (const auto& [id, viewer] : std::ranges::subrange(first, last)) {
      add_viewer_events(clients, *viewer, violation.time, events);
    }
  }
  std::vector<std::string> lines;
  for (const auto& [time, text] : events) {
    lines.push_back(fmt::format("{:.3f} {}", to_seconds(time), text));
  }
  return lines;
}

void ViolationTimelines::add_viewer_events(const Clients& clients, const ViewerHistory& viewer,
                                           Duration time, Events& output) const {
  std::vector<ViewerEvent> events;
  viewer.log.decode_events(events);
  for (size_t index = 0; index < events.size(); ++index) {
    const ViewerEvent& event = events[index];
    if (event.type == ViewerEvent::Type::edge) {
      output.emplace(event.time, "viewer subscribes at " + topology_.format_node(event.edge));
    } else if (event.time < time + media_window.begin || event.time > time + media_window.end) {
      continue;
    } else if (event.type == ViewerEvent::Type::gap) {
      output.emplace(event.time,
                     fmt::format("gap {} to {} of attempt {}, {}", event.first.value,
                                 event.last.value, event.epoch.attempt,
                                 gap_reason_names.at(std::to_underlying(event.gap_reason))));
    } else if (event.type == ViewerEvent::Type::unknown_gap) {
      output.emplace(event.time,
                     fmt::format("gap of unknown length of attempt {}", event.epoch.attempt));
    } else if (event.type == ViewerEvent::Type::flow_state) {
      output.emplace(event.time,
                     fmt::format("stream is {}", get_flow_state_name(event.flow_state)));
    } else if (event.time == time || !is_inner_frame(events, index)) {
      output.emplace(event.time, describe_frame(clients.sessions, event));
    }
  }
  output.emplace(viewer.leave_time, "viewer leaves");
}

}  // namespace zephyr
