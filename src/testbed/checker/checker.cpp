#include "testbed/checker/checker.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "base/core_count.h"
#include "testbed/checker/publisher_checker.h"
#include "testbed/checker/viewer_checker.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

void validate_history(const Scenario& scenario, const History& history) {
  if (history.streams.size() != scenario.get_stream_count()) {
    throw_error("the history has {} streams; the scenario has {}", history.streams.size(),
                scenario.get_stream_count());
  }
  const auto validate_client = [&](StreamIndex stream, SiteId site) {
    if (stream >= history.streams.size() || std::to_underlying(site) >= scenario.sites.size()) {
      throw_error(
          "the history names stream {} at site {}; the scenario has {} streams and {} sites",
          stream, std::to_underlying(site), history.streams.size(), scenario.sites.size());
    }
  };
  for (const SessionHistory& session : history.sessions) {
    validate_client(session.stream, session.edge.site);
  }
  for (const ViewerHistory& viewer : history.viewers) {
    validate_client(viewer.stream, viewer.site);
  }
}

ClientStalls index_client_stalls(const History& history) {
  ClientStalls stalls;
  for (const StalledClients& clients : history.stalled_clients) {
    for (const uint32_t viewer_id : clients.viewer_ids) {
      stalls.by_viewer_id[viewer_id] = &clients.stalls;
    }
    for (const StreamIndex stream : clients.streams) {
      stalls.by_stream[stream] = &clients.stalls;
    }
  }
  return stalls;
}

std::vector<StreamEvidence> group_by_stream(const Scenario& scenario, const History& history,
                                            const CellMap& cells,
                                            const ClientStalls& exempt_stalls) {
  std::vector<StreamEvidence> streams;
  for (const StreamHistory& plan : history.streams) {
    const auto index = static_cast<StreamIndex>(streams.size());
    streams.push_back({index, &plan, &scenario.get_stream_group(index),
                       &cells.get_home_cell(get_value_or_throw(StreamName::parse(plan.name))),
                       &exempt_stalls});
  }
  for (const SessionHistory& session : history.sessions) {
    streams[session.stream].sessions.push_back(&session);
  }
  for (const ViewerHistory& viewer : history.viewers) {
    streams[viewer.stream].viewers.push_back(&viewer);
  }
  for (const ReplayHistory& replay : history.replays) {
    const PublisherGroup& group = scenario.publishers.at(replay.group_index);
    for (uint32_t number = 0; number < group.count; ++number) {
      streams[group.first_stream + number].replays.push_back({&replay, {}});
    }
    for (const ReplayedSegment& segment : replay.segments) {
      if (segment.stream - group.first_stream >= group.count) {
        throw_error("a replay of group {} has a segment of stream {}", group.name, segment.stream);
      }
      streams[segment.stream].replays.back().second.push_back(segment);
    }
  }
  for (StreamEvidence& stream : streams) {
    stream.index_sessions();
  }
  return streams;
}

/// A replay that never ran would otherwise pass, since nothing is compared.
void check_replays_ran(const Scenario& scenario, const History& history,
                       const SiteSet& missing_sites, Findings& findings) {
  for (const ScenarioEvent& event : scenario.events) {
    const auto matches_event = [&](const ReplayHistory& replay) {
      return replay.group_index == event.group_index && replay.start_time >= event.time;
    };
    if (event.type == EventType::replay && std::ranges::none_of(history.replays, matches_event) &&
        std::ranges::none_of(event.sites,
                             [&](SiteId site) { return missing_sites.contains(site); })) {
      findings.add_violation(Promise::durability,
                             {.time = event.time, .detail = event.description + " did not run"});
    }
  }
}

void count_recording_bytes(const Scenario& scenario, const FaultTimeline& timeline,
                           const History& history, Findings& findings) {
  for (const SessionHistory& session : history.sessions) {
    if (session.is_recording) {
      uint64_t byte_count = 0;
      for (const SentFrame& frame : session.frames) {
        byte_count += frame.payload_bytes;
      }
      findings.required_bytes.add_recording(scenario, timeline.get_phases().front(),
                                            session.edge.site, byte_count);
    }
  }
}

/// Compares the errors of a battle viewer's ingest time estimates: each frame's with that of the
/// latest frame of its other stream.
void measure_battle_skew(const std::vector<const ViewerHistory*>& subscriptions,
                         const std::vector<StreamEvidence>& streams, Findings& findings) {
  struct Estimate {
    Duration receive_time;
    StreamIndex stream;
    Duration error;
  };
  std::vector<Estimate> estimates;
  std::vector<ViewerEvent> events;
  for (const ViewerHistory* subscription : subscriptions) {
    const StreamEvidence& stream = streams[subscription->stream];
    subscription->log.decode_events(events);
    for (const ViewerEvent& event : events) {
      const std::optional<size_t> session = stream.find_session(event.epoch);
      if (!event.ingest_time || !session) {
        continue;
      }
      const std::vector<SentFrame>& frames = stream.accepted_sessions[*session].history->frames;
      if (event.first.value < frames.size()) {
        estimates.push_back({event.time, stream.index,
                             *event.ingest_time - frames[event.first.value].get_send_time()});
      }
    }
  }
  std::ranges::stable_sort(estimates, {}, &Estimate::receive_time);
  const Estimate* other_stream = nullptr;
  for (size_t index = 1; index < estimates.size(); ++index) {
    if (estimates[index].stream != estimates[index - 1].stream) {
      other_stream = &estimates[index - 1];
    }
    if (other_stream != nullptr) {
      findings.battle_skew.add_sample(
          std::chrono::abs(estimates[index].error - other_stream->error));
    }
  }
}

}  // namespace

Findings check_history(const Scenario& scenario, const History& history,
                       const SiteSet& missing_sites, ClientStallPolicy stall_policy) {
  validate_history(scenario, history);
  const FaultTimeline timeline(scenario);
  const CellMap cells(scenario.make_topology());
  const ClientStalls exempt_stalls =
      stall_policy == ClientStallPolicy::exempt ? index_client_stalls(history) : ClientStalls();
  const std::vector<StreamEvidence> streams =
      group_by_stream(scenario, history, cells, exempt_stalls);

  // The stream with the most viewers takes the longest, so it must not start last.
  std::vector<const StreamEvidence*> queue(streams.size());
  std::ranges::transform(streams, queue.begin(), [](const auto& stream) { return &stream; });
  std::ranges::sort(queue, std::greater{},
                    [](const StreamEvidence* stream) { return stream->viewers.size(); });
  std::atomic<size_t> next_index = 0;
  const auto check_streams = [&] {
    Findings findings;
    for (size_t index = next_index++; index < streams.size(); index = next_index++) {
      if (!missing_sites.contains(queue[index]->plan->site)) {
        check_publishers(*queue[index], timeline, findings);
        check_viewers(scenario, timeline, *queue[index], findings);
      }
    }
    return findings;
  };
  std::vector<std::future<Findings>> tasks;
  while (tasks.size() < std::min<size_t>(count_usable_cores(), streams.size())) {
    tasks.push_back(std::async(std::launch::async, check_streams));
  }

  Findings findings;
  std::map<uint32_t, std::vector<const ViewerHistory*>> battle_viewers;
  for (const ViewerHistory& viewer : history.viewers) {
    if (viewer.is_battle_viewer) {
      battle_viewers[viewer.viewer_id].push_back(&viewer);
    }
  }
  for (const auto& [viewer_id, subscriptions] : battle_viewers) {
    measure_battle_skew(subscriptions, streams, findings);
  }
  for (std::future<Findings>& task : tasks) {
    findings.merge_findings(task.get());
  }

  count_recording_bytes(scenario, timeline, history, findings);
  check_replays_ran(scenario, history, missing_sites, findings);
  check_on_time_ratio(findings.frames, "overall", {scenario.duration}, findings);
  for (const auto& [site, frames] : findings.frames_by_site) {
    check_on_time_ratio(frames, "at site " + scenario.get_site(site).name, {scenario.duration},
                        findings);
  }
  return findings;
}

}  // namespace zephyr
