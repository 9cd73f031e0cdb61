#pragma once

#include "edge/live_stream.h"
#include "edge/write_scheduler.h"
#include "simulator/simulation.h"
#include "testbed/duration_histogram.h"

namespace zephyr {

/// The legs of the joins for which a node fetched a group of pictures.
struct FetchFigures {
  /// Twice the shortest path delay to the ingest node.
  DurationHistogram round_trip;
  /// From the watch to the first live frame, less `round_trip`.
  DurationHistogram first_frame_excess;
  /// From the first live frame to the complete group.
  DurationHistogram group_delay;
  DurationHistogram total;
};

/// The streams and the write scheduler of a simulated node's worker.
class SimulatedEdge {
 public:
  SimulatedEdge(Simulation& simulation, NodeId node);

  /// `round_trip` is that to the ingest node of the event's stream.
  void record_fetch_leg(const CoreEvent& event, Duration round_trip, FetchFigures& figures);
  void handle_event(const CoreEvent& event);
  /// Runs one iteration of the worker's event loop.
  void advance_time();

  [[nodiscard]] TimePoint get_time() const { return simulation_.get_node_time(node_); }
  [[nodiscard]] StreamTable& get_streams() { return streams_; }
  [[nodiscard]] WriteScheduler& get_scheduler() { return scheduler_; }

 private:
  struct Join {
    TimePoint watch_time;
    TimePoint first_frame_time = never;
    bool is_fetching = false;
    bool is_complete = false;
  };

  void submit_command(EdgeCommand command);

  Simulation& simulation_;
  NodeId node_;
  EdgeStatistics statistics_;
  StreamTable streams_;
  WriteScheduler scheduler_{EdgeConfig{}};
  absl::flat_hash_map<StreamId, Join> joins_;
};

}  // namespace zephyr
