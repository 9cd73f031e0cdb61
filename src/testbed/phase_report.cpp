#include "testbed/phase_report.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "testbed/checker/stream_evidence.h"
#include "testbed/checker/violation_timeline.h"

namespace zephyr {
namespace {

constexpr size_t max_slowest_client_count = 5;

/// One client's part in a phase.
struct ClientWait {
  TimeRange wait;
  StreamIndex stream = 0;
  /// Empty for a publisher.
  std::optional<uint32_t> viewer_id;
};

struct RunPhase {
  std::string name;
  Duration start_time{};
  std::vector<ClientWait> waits;
  /// Clients whose wait had no end.
  uint64_t unfinished_count = 0;
};

/// For each stream that has sessions, those sessions by connect time.
std::vector<std::vector<const SessionHistory*>> group_sessions(const History& history) {
  std::vector<std::vector<const SessionHistory*>> sessions(history.streams.size());
  for (const SessionHistory& session : history.sessions) {
    sessions[session.stream].push_back(&session);
  }
  for (std::vector<const SessionHistory*>& attempts : sessions) {
    std::ranges::stable_sort(attempts, {}, &SessionHistory::connect_time);
  }
  return sessions;
}

/// Returns the index of the last event that can have caused `wait`.
std::optional<size_t> find_causing_event(const Scenario& scenario, TimeRange wait) {
  for (size_t index = scenario.events.size(); index-- > 0;) {
    const ScenarioEvent& event = scenario.events[index];
    if (event.time <= wait.end && wait.begin <= event.time + event.spread + max_reconnect) {
      return index;
    }
  }
  return std::nullopt;
}

class PhaseCollector {
 public:
  PhaseCollector(const Scenario& scenario, const History& history)
      : scenario_(scenario), history_(history) {}

  void add_publishers() {
    for (const std::vector<const SessionHistory*>& attempts : group_sessions(history_)) {
      // Each sequence of attempts lasts until one is accepted.
      for (auto first = attempts.begin(); first != attempts.end();) {
        const auto last = std::find_if(first, attempts.end(), [](const SessionHistory* session) {
          return session->accept_time.has_value();
        });
        add_publisher_wait(**first, first == attempts.begin(),
                           last == attempts.end() ? std::nullopt : (*last)->accept_time);
        first = last == attempts.end() ? last : last + 1;
      }
    }
  }

  void add_first_views(const std::vector<View>& views) {
    absl::flat_hash_map<uint32_t, const View*> first_views;
    for (const View& view : views) {
      const View*& first = first_views.try_emplace(view.viewer->viewer_id, &view).first->second;
      first = view.viewer->subscribe_time < first->viewer->subscribe_time ? &view : first;
    }
    uint32_t viewer_id = 0;
    for (const ViewerGroup& group : scenario_.viewers) {
      RunPhase& phase = viewer_phases_.emplace_back(
          "viewers of " + scenario_.publishers[group.group_index].name, group.start);
      for (const uint32_t end = viewer_id + group.count; viewer_id < end; ++viewer_id) {
        const auto entry = first_views.find(viewer_id);
        if (entry == first_views.end()) {
          continue;
        }
        const View& view = *entry->second;
        if (view.picture_time) {
          const StreamIndex stream = view.viewer->stream;
          const Duration begin =
              std::max(view.viewer->subscribe_time, history_.streams[stream].start_time);
          phase.waits.push_back({{begin, *view.picture_time}, stream, viewer_id});
        } else {
          ++phase.unfinished_count;
        }
      }
    }
  }

  void add_interruptions(const std::vector<Interruption>& interruptions) {
    constexpr std::array<std::string_view, 3> subjects{
        "viewers that changed edges", "viewers of a new session", "viewers that lost frames"};
    for (const auto& [viewer, wait, cause] : interruptions) {
      if (const std::optional<size_t> event = find_causing_event(scenario_, wait)) {
        get_event_phase(*event, subjects.at(std::to_underlying(cause)))
            .waits.push_back({wait, viewer->stream, viewer->viewer_id});
      }
    }
  }

  std::vector<RunPhase> take_phases() {
    std::vector<RunPhase> phases;
    std::ranges::move(publisher_phases_ | std::views::values, std::back_inserter(phases));
    std::ranges::move(viewer_phases_, std::back_inserter(phases));
    std::ranges::move(event_phases_ | std::views::values, std::back_inserter(phases));
    std::ranges::stable_sort(phases, {}, &RunPhase::start_time);
    return phases;
  }

 private:
  void add_publisher_wait(const SessionHistory& attempt, bool is_first,
                          std::optional<Duration> accept_time) {
    const TimeRange wait{attempt.connect_time, accept_time.value_or(attempt.connect_time)};
    RunPhase* phase = nullptr;
    if (is_first) {
      const PublisherGroup& group = scenario_.get_stream_group(attempt.stream);
      phase = &publisher_phases_
                   .try_emplace(group.first_stream, "publishers of " + group.name, group.start)
                   .first->second;
    } else if (const std::optional<size_t> event = find_causing_event(scenario_, wait)) {
      phase = &get_event_phase(*event, "publishers");
    } else {
      return;
    }
    if (accept_time) {
      phase->waits.push_back({wait, attempt.stream});
    } else {
      ++phase->unfinished_count;
    }
  }

  RunPhase& get_event_phase(size_t event_index, std::string_view subject) {
    const auto [entry, is_new] = event_phases_.try_emplace({event_index, subject});
    if (is_new) {
      const ScenarioEvent& event = scenario_.events[event_index];
      entry->second = {fmt::format("{}: {}", event.description, subject), event.time};
    }
    return entry->second;
  }

  const Scenario& scenario_;
  const History& history_;
  /// By the first stream of the group.
  std::map<StreamIndex, RunPhase> publisher_phases_;
  std::vector<RunPhase> viewer_phases_;
  std::map<std::pair<size_t, std::string_view>, RunPhase> event_phases_;
};

/// Returns the longest wait of each of the streams with the longest ones.
std::vector<ClientWait> select_slowest_clients(std::vector<ClientWait> waits) {
  std::ranges::sort(waits, std::greater{}, [](const ClientWait& client) {
    return std::tuple(client.wait.end - client.wait.begin, client.stream, client.viewer_id);
  });
  std::vector<ClientWait> slowest;
  for (const ClientWait& client : waits) {
    if (slowest.size() < max_slowest_client_count &&
        std::ranges::count(slowest, client.stream, &ClientWait::stream) == 0) {
      slowest.push_back(client);
    }
  }
  return slowest;
}

Violation to_timeline_query(const ClientWait& client) {
  return {client.wait.begin, client.stream, client.viewer_id};
}

}  // namespace

Report describe_phases(const Scenario& scenario, const History& history, const Findings& findings) {
  PhaseCollector collector(scenario, history);
  collector.add_publishers();
  collector.add_first_views(findings.views);
  collector.add_interruptions(findings.interruptions);
  const std::vector<RunPhase> phases = collector.take_phases();

  std::vector<std::vector<ClientWait>> slowest_by_phase;
  std::vector<Violation> queries;
  for (const RunPhase& phase : phases) {
    std::ranges::transform(slowest_by_phase.emplace_back(select_slowest_clients(phase.waits)),
                           std::back_inserter(queries), to_timeline_query);
  }
  const ViolationTimelines timelines(scenario, history, queries);

  Report entries = Report::array();
  for (const RunPhase& phase : phases) {
    DurationHistogram finish;
    DurationHistogram wait;
    for (const ClientWait& client : phase.waits) {
      finish.add_sample(client.wait.end - phase.start_time);
      wait.add_sample(client.wait.end - client.wait.begin);
    }
    Report slowest = Report::array();
    for (const ClientWait& client : slowest_by_phase[entries.size()]) {
      slowest.push_back({{"time_s", to_seconds(client.wait.begin)},
                         {"wait_ms", to_milliseconds(client.wait.end - client.wait.begin)},
                         {"stream", history.streams[client.stream].name},
                         {"viewer", client.viewer_id ? Report(*client.viewer_id) : Report()},
                         {"timeline", timelines.list_events(to_timeline_query(client))}});
    }
    entries.push_back({{"name", phase.name},
                       {"start_s", to_seconds(phase.start_time)},
                       {"finish_ms", describe_distribution(finish)},
                       {"wait_ms", describe_distribution(wait)},
                       {"unfinished", phase.unfinished_count},
                       {"slowest", std::move(slowest)}});
  }
  return entries;
}

}  // namespace zephyr
