#pragma once

#include "testbed/checker/stream_evidence.h"

namespace zephyr {

/// The time that one viewer spent waiting, by the report key that it counts under.
struct WaitMeasurement {
  /// The longest part of the wait to which no exception applies.
  Duration length{};
  /// The viewer's or the publisher's own edge failed during the wait.
  bool has_edge_failure = false;
  /// The publisher lost its edge, and its next edge is far from the home cell's quorum.
  bool is_far_from_home = false;
};

/// Decides which frames and which waits of one subscription the promises do not cover.
class ViewerExceptions {
 public:
  /// A publisher whose quorum is farther away gets `max_reconnect` in place of `max_stall`.
  static constexpr double max_near_quorum_round_trip_ms = 170;

  /// The references must outlive this object. `events` is the viewer's decoded log.
  ViewerExceptions(const Scenario& scenario, const FaultTimeline& timeline,
                   const StreamEvidence& stream, const ViewerHistory& viewer,
                   const std::vector<ViewerEvent>& events);

  /// The send times of the session's frames that the viewer does not expect, sorted by `begin`.
  [[nodiscard]] std::vector<TimeRange> list_excused_send_times(
      const AcceptedSession& session) const;

  /// The part of those of which the viewer need not even be told: the session was superseded, or
  /// the viewer did not read.
  [[nodiscard]] bool is_report_excused(const AcceptedSession& session, Duration send_time) const;

  /// Whether `range` overlaps one of `StreamEvidence::exempt_stalls`.
  [[nodiscard]] bool overlaps_host_stall(TimeRange range) const;

  [[nodiscard]] WaitMeasurement measure_wait(TimeRange wait) const;

  /// False if no wait can have `WaitMeasurement::has_edge_failure`.
  [[nodiscard]] bool has_edge_failures() const { return has_edge_failures_; }

  [[nodiscard]] NodeId get_viewer_edge(Duration time) const;

 private:
  /// Splits `range` at every time at which a fault, an edge or a read pause begins or ends.
  [[nodiscard]] std::vector<TimeRange> split_range(TimeRange range) const;
  [[nodiscard]] bool is_reading_paused(Duration time) const;
  /// False if the publisher's edge is down or cut off, or has no healthy path to the viewer's.
  [[nodiscard]] bool can_deliver(NodeId publisher_edge, Duration time) const;
  /// Whether a publisher that has lost its edge could reach the viewer through another one.
  [[nodiscard]] bool can_publisher_fail_over(Duration time) const;

  const Scenario& scenario_;
  const FaultTimeline& timeline_;
  const StreamEvidence& stream_;
  const ViewerHistory& viewer_;
  std::vector<TimeRange> host_stalls_;
  std::vector<std::pair<Duration, NodeId>> edges_;
  /// Each read pause and each of `host_stalls_`, extended by the time to join again.
  std::vector<TimeRange> read_pauses_;
  /// Sorted.
  std::vector<Duration> change_times_;
  bool has_edge_failures_ = false;
};

}  // namespace zephyr
