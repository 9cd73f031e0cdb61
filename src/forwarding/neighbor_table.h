#pragma once

#include <absl/container/inlined_vector.h>

#include "forwarding/route_view.h"

namespace zephyr {

/// One thread's replica of the status of all the node's lanes, from which it selects hops. The
/// entries of other shards' lanes lag by the time that a message takes.
class NeighborTable {
 public:
  /// `routes` must outlive the table.
  explicit NeighborTable(const RouteView& routes) : routes_(routes) {}

  void apply_change(const LaneStatusChange& change);
  void apply_settings(const NeighborSettings& settings);

  /// A working lane to `node` if there is one; otherwise a failed or a closed one. Empty if the
  /// topology allows no channel to `node`. Packets with one `flow_hash` keep their lane.
  [[nodiscard]] std::optional<Hop> select_hop(NodeId node, uint64_t flow_hash) const;
  /// A working lane to any live node of `site`. It avoids bypassed nodes, and channels that could
  /// otherwise close.
  [[nodiscard]] std::optional<Hop> select_working_hop(SiteId site, uint64_t flow_hash) const;

  [[nodiscard]] bool has_channel(NodeId node) const { return get_neighbor(node).lanes[0].is_open; }
  /// One of the active lanes to `node` is working.
  [[nodiscard]] bool is_working(NodeId node) const {
    return get_neighbor(node).get_usable_lanes() != 0;
  }
  [[nodiscard]] LaneStatus get_status(LaneId lane) const {
    return get_neighbor(lane.neighbor).get_status(lane.index);
  }
  [[nodiscard]] const NeighborSettings& get_settings(NodeId node) const {
    return get_neighbor(node).settings;
  }

 private:
  struct Neighbor {
    NeighborSettings settings;
    /// A bit for each working lane.
    uint32_t working_lanes = 0;
    absl::InlinedVector<LaneStatus, 2> lanes{LaneStatus{}};

    [[nodiscard]] uint32_t get_usable_lanes() const {
      return working_lanes & ((uint64_t{1} << settings.active_lane_count) - 1);
    }
    [[nodiscard]] LaneStatus get_status(LaneIndex index) const {
      return index < lanes.size() ? lanes[index] : LaneStatus{};
    }
  };

  [[nodiscard]] const Neighbor& get_neighbor(NodeId node) const;
  Neighbor& find_or_add_neighbor(NodeId node);

  const RouteView& routes_;
  /// By site id and node index.
  std::vector<std::vector<Neighbor>> neighbors_;
  const Neighbor unknown_neighbor_;
};

}  // namespace zephyr
