#include "testbed/checker/viewer_exceptions.h"

#include <algorithm>

namespace zephyr {

ViewerExceptions::ViewerExceptions(const Scenario& scenario, const FaultTimeline& timeline,
                                   const StreamEvidence& stream, const ViewerHistory& viewer,
                                   const std::vector<ViewerEvent>& events)
    : scenario_(scenario),
      timeline_(timeline),
      stream_(stream),
      viewer_(viewer),
      host_stalls_(stream.exempt_stalls->list_stalls(viewer)) {
  for (const ViewerEvent& event : events) {
    if (event.type == ViewerEvent::Type::edge) {
      edges_.emplace_back(event.time, event.edge);
      change_times_.push_back(event.time);
    }
  }
  std::vector<TimeRange> pauses = viewer.read_pauses;
  for (const TimeRange& stall : host_stalls_) {
    // The stall also delays the reports of the frames that were lost just before it.
    pauses.push_back({stall.begin - (max_report_delay - frame_deadline), stall.end});
  }
  for (const TimeRange& pause : pauses) {
    read_pauses_.push_back(
        {pause.begin, pause.end + stream.group->keyframe_interval + join_allowance});
    change_times_.insert(change_times_.end(), {pause.begin, read_pauses_.back().end});
  }
  for (const FaultPhase& phase : timeline.get_phases()) {
    change_times_.push_back(phase.get_begin());
  }
  for (const SessionHistory* session : stream.reconnects) {
    change_times_.push_back(session->connect_time);
  }
  std::ranges::sort(change_times_);
  has_edge_failures_ = measure_wait({Duration::zero(), viewer.leave_time}).has_edge_failure;
}

NodeId ViewerExceptions::get_viewer_edge(Duration time) const {
  NodeId edge = edges_.empty() ? NodeId{viewer_.site} : edges_.front().second;
  for (const auto& [change_time, next_edge] : edges_) {
    edge = change_time <= time ? next_edge : edge;
  }
  return edge;
}

std::vector<TimeRange> ViewerExceptions::split_range(TimeRange range) const {
  std::vector<TimeRange> parts{range};
  for (auto time = std::ranges::upper_bound(change_times_, range.begin);
       time != change_times_.end() && *time < range.end; ++time) {
    parts.back().end = *time;
    parts.push_back({*time, range.end});
  }
  return parts;
}

bool ViewerExceptions::is_reading_paused(Duration time) const {
  return std::ranges::any_of(read_pauses_, [&](const TimeRange& pause) {
    return pause.begin <= time && time < pause.end;
  });
}

bool ViewerExceptions::can_deliver(NodeId publisher_edge, Duration time) const {
  const FaultPhase& phase = timeline_.get_phase(time);
  if (!phase.is_node_up(publisher_edge) ||
      !phase.reaches_quorum(publisher_edge.site, *stream_.home_cell)) {
    return false;
  }
  // The loss of the viewer's own edge is no exception: the viewer can choose another one.
  const NodeId viewer_edge = get_viewer_edge(time);
  return !phase.is_node_up(viewer_edge) ||
         phase.has_healthy_path(publisher_edge.site, viewer_edge.site);
}

bool ViewerExceptions::can_publisher_fail_over(Duration time) const {
  return std::ranges::any_of(scenario_.list_nodes(),
                             [&](NodeId edge) { return can_deliver(edge, time); });
}

std::vector<TimeRange> ViewerExceptions::list_excused_send_times(
    const AcceptedSession& session) const {
  // An exception also covers the frames that are in flight when it begins.
  std::vector<TimeRange> ranges{{session.successor_connect_time - frame_deadline, Duration::max()}};
  for (const TimeRange& part : split_range({viewer_.subscribe_time, viewer_.leave_time})) {
    if (is_reading_paused(part.begin) || !can_deliver(session.history->edge, part.begin)) {
      ranges.push_back({part.begin - frame_deadline, part.end});
    }
  }
  std::ranges::sort(ranges, {}, &TimeRange::begin);
  return ranges;
}

bool ViewerExceptions::is_report_excused(const AcceptedSession& session, Duration send_time) const {
  return send_time >= session.successor_connect_time - frame_deadline ||
         is_reading_paused(send_time) || is_reading_paused(send_time + frame_deadline);
}

bool ViewerExceptions::overlaps_host_stall(TimeRange range) const {
  return std::ranges::any_of(host_stalls_, [&](const TimeRange& stall) {
    return stall.begin <= range.end && range.begin <= stall.end;
  });
}

WaitMeasurement ViewerExceptions::measure_wait(TimeRange wait) const {
  WaitMeasurement measurement;
  Duration covered_begin = wait.begin;
  // The last frames of a failed edge are still in flight when the wait begins.
  for (const TimeRange& part : split_range({wait.begin - frame_deadline, wait.end})) {
    const FaultPhase& phase = timeline_.get_phase(part.begin);
    const NodeId publisher_edge = stream_.get_publisher_edge(part.begin);
    const bool is_publisher_edge_up = phase.is_node_up(publisher_edge);
    measurement.has_edge_failure |=
        !is_publisher_edge_up || !phase.is_node_up(get_viewer_edge(part.begin));
    if (!is_publisher_edge_up) {
      measurement.is_far_from_home |=
          phase.get_quorum_round_trip_ms(stream_.get_publisher_edge(wait.end).site,
                                         *stream_.home_cell) > max_near_quorum_round_trip_ms &&
          stream_.get_publisher_edge(wait.end) != publisher_edge;
    }
    const bool is_covered = !is_reading_paused(part.begin) &&
                            (is_publisher_edge_up ? can_deliver(publisher_edge, part.begin)
                                                  : can_publisher_fail_over(part.begin));
    if (is_covered) {
      measurement.length = std::max(measurement.length, part.end - covered_begin);
    } else {
      covered_begin = std::max(covered_begin, part.end);
    }
  }
  return measurement;
}

}  // namespace zephyr
