#pragma once

#include <map>

#include "topology/network_view.h"

namespace zephyr {

/// Remembers when each node left the view, since the node can hold leases for a while after that.
class DepartureTracker {
 public:
  struct Departure {
    /// Of the first `update_nodes`, for a node that has never been in the view.
    TimePoint time;
    /// Empty for such a node.
    std::optional<ProtocolVersion> version;
  };

  /// Call it after each change of `view`, and at least every 100 ms. After a longer pause, an
  /// absent node may have returned unnoticed, so it counts as having just left.
  void update_nodes(const NetworkView& view, TimePoint now);

  /// For a node that is absent from the view. A departure that no update has seen is of `now`.
  [[nodiscard]] Departure get_departure(NodeId node, TimePoint now) const;

 private:
  struct Node {
    std::optional<TimePoint> departure_time;
    std::optional<ProtocolVersion> version;
  };

  [[nodiscard]] TimePoint get_observation_start_time(TimePoint now) const;

  TimePoint update_time_ = TimePoint::min();
  TimePoint observation_start_time_;
  std::optional<uint64_t> view_version_;
  std::map<NodeId, Node> nodes_;
};

}  // namespace zephyr
