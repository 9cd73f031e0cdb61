#include "testbed/checker/publisher_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace zephyr {
namespace {

/// Everything that publishers recorded under one segment id.
struct SegmentEvidence {
  Duration first_send_time = Duration::max();
  std::optional<Duration> acknowledge_time;
  std::set<uint64_t> acknowledged_checksums;
  /// Of the contents that a session sent before it was fenced.
  std::set<uint64_t> admissible_checksums;
};

using SegmentMap = std::map<SegmentId, SegmentEvidence>;

void check_epoch_order(const StreamEvidence& stream, Findings& findings) {
  const SessionHistory* previous = nullptr;
  for (const AcceptedSession& accepted : stream.accepted_sessions) {
    const SessionHistory& session = *accepted.history;
    const auto report = [&](const std::string& problem) {
      findings.add_violation(Promise::single_publisher,
                             {*session.accept_time, stream.index, std::nullopt,
                              fmt::format("session {} {}", format_epoch(session.epoch), problem)});
    };
    if (previous != nullptr && previous->epoch == session.epoch) {
      report("was accepted on two connections");
    } else if (session.connect_time > accepted.fence_time) {
      report("was accepted, though it started after a higher epoch had been accepted");
    }
    previous = &session;
  }
}

void check_admission(const StreamEvidence& stream, const FaultTimeline& timeline,
                     Findings& findings) {
  const Duration deadline = stream.plan->start_time + max_reconnect;
  if (!stream.accepted_sessions.empty() || deadline >= stream.plan->stop_time) {
    return;
  }
  const auto can_publish = [&](Duration time) {
    return timeline.get_phase(time).reaches_quorum(stream.plan->site, *stream.home_cell);
  };
  if (can_publish(stream.plan->start_time) && can_publish(deadline)) {
    findings.add_violation(
        Promise::single_publisher,
        {deadline, stream.index, std::nullopt,
         fmt::format("none of the stream's {} attempts was accepted", stream.sessions.size())});
  }
}

SegmentMap collect_segments(const StreamEvidence& stream, Findings& findings) {
  SegmentMap segments;
  for (const AcceptedSession& session : stream.accepted_sessions) {
    for (const SentSegment& record : session.history->segments) {
      SegmentEvidence& segment = segments[record.id];
      segment.first_send_time = std::min(segment.first_send_time, record.send_time);
      if (record.send_time <= session.fence_time) {
        segment.admissible_checksums.insert(record.checksum);
      } else if (record.acknowledge_time) {
        findings.add_violation(
            Promise::single_publisher,
            {*record.acknowledge_time, stream.index, std::nullopt,
             fmt::format("segment {} was acknowledged, though session {} sent it {:.1f} ms after a "
                         "higher epoch had been accepted",
                         record.id.index, format_epoch(session.history->epoch),
                         to_milliseconds(record.send_time - session.fence_time))});
      }
      if (record.acknowledge_time) {
        segment.acknowledged_checksums.insert(record.checksum);
        segment.acknowledge_time =
            std::min(segment.acknowledge_time.value_or(Duration::max()), *record.acknowledge_time);
      }
    }
  }
  return segments;
}

void check_replay(const StreamEvidence& stream, const SegmentMap& segments,
                  const ReplayHistory& replay,
                  const std::vector<ReplayedSegment>& replayed_segments, Findings& findings) {
  std::map<SegmentId, uint64_t> checksums;
  for (const ReplayedSegment& replayed : replayed_segments) {
    checksums[replayed.id] = replayed.checksum;
    const auto segment = segments.find(replayed.id);
    if (segment == segments.end() ||
        !segment->second.admissible_checksums.contains(replayed.checksum)) {
      findings.add_violation(
          Promise::single_publisher,
          {replay.start_time, stream.index, std::nullopt,
           fmt::format("replayed segment {} of generation {} has content that no session sent "
                       "before a higher epoch was accepted",
                       replayed.id.index, replayed.id.generation)});
    }
  }
  for (const auto& [id, segment] : segments) {
    if (!segment.acknowledge_time || *segment.acknowledge_time > replay.start_time) {
      continue;
    }
    const auto checksum = checksums.find(id);
    if (checksum != checksums.end() &&
        segment.acknowledged_checksums == std::set{checksum->second}) {
      ++findings.replayed_segment_count;
      continue;
    }
    ++findings.missing_segment_count;
    findings.add_violation(
        Promise::durability,
        {replay.start_time, stream.index, std::nullopt,
         fmt::format("segment {} of generation {}, acknowledged at {:.3f} s, {}", id.index,
                     id.generation, to_seconds(*segment.acknowledge_time),
                     checksum == checksums.end() ? "was not replayed"
                                                 : "was replayed with different content")});
  }
}

}  // namespace

void check_publishers(const StreamEvidence& stream, const FaultTimeline& timeline,
                      Findings& findings) {
  check_epoch_order(stream, findings);
  check_admission(stream, timeline, findings);
  const SegmentMap segments = collect_segments(stream, findings);
  for (const auto& [id, segment] : segments) {
    if (segment.acknowledge_time) {
      ++findings.acknowledged_segment_count;
      findings.acknowledgement.add_sample(*segment.acknowledge_time - segment.first_send_time);
    } else {
      ++findings.unacknowledged_segment_count;
    }
    if (segment.acknowledged_checksums.size() > 1) {
      findings.add_violation(
          Promise::durability,
          {*segment.acknowledge_time, stream.index, std::nullopt,
           fmt::format("segment {} of generation {} was acknowledged with {} different contents",
                       id.index, id.generation, segment.acknowledged_checksums.size())});
    }
  }
  for (const auto& [replay, replayed_segments] : stream.replays) {
    check_replay(stream, segments, *replay, replayed_segments, findings);
  }
}

}  // namespace zephyr
