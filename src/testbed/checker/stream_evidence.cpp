#include "testbed/checker/stream_evidence.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace zephyr {
namespace {

const Epoch& get_epoch(const AcceptedSession& session) {
  return session.history->epoch;
}

}  // namespace

std::vector<TimeRange> ClientStalls::list_stalls(const ViewerHistory& viewer) const {
  std::vector<TimeRange> stalls;
  if (const auto entry = by_viewer_id.find(viewer.viewer_id); entry != by_viewer_id.end()) {
    stalls = *entry->second;
  }
  if (const auto entry = by_stream.find(viewer.stream); entry != by_stream.end()) {
    stalls.insert(stalls.end(), entry->second->begin(), entry->second->end());
  }
  return stalls;
}

void StreamEvidence::index_sessions() {
  std::ranges::stable_sort(sessions, {}, &SessionHistory::connect_time);
  std::optional<Duration> first_send_time;
  for (const SessionHistory* session : sessions) {
    if (session->cause == SessionCause::network_switch ||
        (session->accept_time && !accepted_sessions.empty())) {
      reconnects.push_back(session);
    }
    if (session->accept_time) {
      accepted_sessions.push_back({session});
    }
    if (!session->frames.empty()) {
      first_send_time = std::min(first_send_time.value_or(Duration::max()),
                                 session->frames.front().get_send_time());
    }
  }
  live_time = first_send_time.value_or(plan->start_time);

  std::ranges::stable_sort(accepted_sessions, {}, get_epoch);
  for (size_t position = accepted_sessions.size(); position-- > 1;) {
    const AcceptedSession& higher = accepted_sessions[position];
    AcceptedSession& lower = accepted_sessions[position - 1];
    lower.fence_time = std::min(higher.fence_time, *higher.history->accept_time);
    lower.successor_connect_time =
        std::min(higher.successor_connect_time, higher.history->connect_time);
  }
}

std::optional<size_t> StreamEvidence::find_session(const Epoch& epoch) const {
  const auto session = std::ranges::lower_bound(accepted_sessions, epoch, {}, get_epoch);
  if (session == accepted_sessions.end() || get_epoch(*session) != epoch) {
    return std::nullopt;
  }
  return session - accepted_sessions.begin();
}

NodeId StreamEvidence::get_publisher_edge(Duration time) const {
  for (const SessionHistory* session : std::views::reverse(reconnects)) {
    if (session->connect_time <= time) {
      return session->edge;
    }
  }
  const auto accepted = std::ranges::find_if(
      sessions, [](const SessionHistory* session) { return session->accept_time.has_value(); });
  return accepted != sessions.end() ? (*accepted)->edge : NodeId{plan->site};
}

std::string format_epoch(const Epoch& epoch) {
  return fmt::format("({}, {:x}, {}, {:x})", epoch.generation, epoch.start_nonce, epoch.attempt,
                     epoch.connection_id);
}

}  // namespace zephyr
