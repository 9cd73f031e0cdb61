#pragma once

#include "simulator/safety_checker.h"
#include "simulator/simulation.h"

namespace zephyr {

/// The clients that read streams, live or as replay. They pass all they receive to the checker.
class SimulatedViewers {
 public:
  SimulatedViewers(Simulation& simulation, SafetyChecker& checker)
      : simulation_(simulation), checker_(checker) {}

  /// A node has at most one viewer of a stream. No effect on a dead or paused node.
  void set_subscribed(NodeId node, const StreamName& name, bool is_subscribed);
  /// Returns the node of a viewer that has no frame of `epoch` from the last `frame_deadline`.
  [[nodiscard]] std::optional<NodeId> find_stalled_viewer(StreamId stream,
                                                          const Epoch& epoch) const;

  /// Lists the stream's segments and fetches the last `fetch_percent` percent of them. If
  /// `is_required`, a failed request is a violation. No effect on a dead node.
  void start_replay(NodeId node, const StreamName& name, size_t fetch_percent, bool is_required);
  /// Call it when a disk loses data. A listing that is in progress may then state the segments
  /// whose other holder is unreachable as missing.
  void allow_incomplete_listings();
  /// Lists the stream's segments for the `ListingChecker` only; they may be stated as missing.
  void start_listing(NodeId node, const StreamName& name);
  [[nodiscard]] size_t get_pending_request_count() const { return requests_.size(); }

  void handle_core_event(NodeId node, const CoreEvent& event);
  void handle_node_exit(NodeId node);

 private:
  struct Viewer {
    Epoch epoch;
    Duration frame_time{};
  };

  struct Request {
    NodeId node;
    StreamName name;
    size_t fetch_percent = 0;
    bool is_required = false;
    bool may_be_incomplete = false;
    Duration start_time{};
    /// Of a fetch.
    SegmentId segment;
  };

  RequestId add_request(const Request& request);
  void handle_listing(const SegmentsListed& event);
  void handle_fetch(const SegmentFetched& event);
  /// The segment is acknowledged, and too young for retention.
  bool is_promised(const SegmentId& id);

  Simulation& simulation_;
  SafetyChecker& checker_;
  std::map<std::pair<NodeId, StreamId>, Viewer> viewers_;
  std::map<RequestId, Request> requests_;
  uint64_t next_request_id_ = 0;
};

}  // namespace zephyr
