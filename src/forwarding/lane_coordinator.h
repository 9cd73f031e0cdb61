#pragma once

#include <map>

#include "forwarding/channel_bypass.h"
#include "forwarding/forwarding_context.h"
#include "routing/router.h"

namespace zephyr {

/// Makes the decisions that need the reports of several lanes: what the router hears of each
/// neighbor, how many lanes a neighbor has and how fast each may send, which neighbors are
/// bypassed, and the `NodeConditions`. It belongs to the control part.
class LaneCoordinator {
 public:
  /// The references must outlive the coordinator.
  LaneCoordinator(Router& router, ForwardingContext& context, TimePoint now)
      : router_(router), context_(context), last_traffic_time_(now) {}

  /// A `LaneReport` follows unless the lane has closed.
  void handle_status_change(const LaneStatusChange& change, TimePoint now);
  void handle_report(const LaneReport& report, TimePoint now);
  /// Without a call for a while, the node is dormant.
  void record_traffic(TimePoint now) { last_traffic_time_ = now; }

  /// See `NodeHealth::has_host_queue`.
  void set_host_queue(bool has_host_queue) {
    has_new_conditions_ |= std::exchange(has_host_queue_, has_host_queue) != has_host_queue;
  }
  /// Publishes the `NodeConditions` if they have changed. It needs no wake-up of its own.
  void advance_time(TimePoint now);

  /// The queue in this host's network, from the recently active channels.
  [[nodiscard]] DelayPeak estimate_host_queue(TimePoint now) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Lane {
    LaneReport report;
    /// As last published; 0 before that.
    LaneCapacity capacity;
  };

  struct Neighbor {
    /// The open lanes that have reported.
    std::map<LaneIndex, Lane> lanes;
    NeighborSettings settings;
    QueueBypass queue_bypass;
    bool has_new_status = false;
    /// The last report's loss exceeded `in_site_lossy_ratio`.
    bool is_lossy = false;
    /// Its round trip exceeded `max_gateway_excess_delay`.
    bool is_delayed = false;

    [[nodiscard]] const LaneReport* find_first_report() const;
  };

  [[nodiscard]] auto list_neighbors(SiteId site) const {
    return std::ranges::subrange(neighbors_.lower_bound({site, 0}),
                                 neighbors_.lower_bound({site, max_nodes_per_site}));
  }
  /// The fewest active lanes that include one which has not failed, whatever the load.
  [[nodiscard]] uint8_t compute_min_lane_count(NodeId node, const Neighbor& neighbor) const;
  [[nodiscard]] ChannelReport combine_reports(NodeId node, const Neighbor& neighbor,
                                              uint8_t active_lane_count) const;
  void review_neighbor(NodeId node, Neighbor& neighbor, TimePoint now);
  void update_queue_bypass(NodeId node, Neighbor& neighbor);
  /// Another node of the linked site of `node` is reachable with far less than `loss_ratio`.
  [[nodiscard]] bool has_less_lossy_sibling(NodeId node, double loss_ratio) const;
  void update_lane_counts(NeighborSettings& settings, const ChannelReport& report,
                          uint8_t min_lane_count) const;
  /// See `NodeConditions`.
  [[nodiscard]] bool has_common_stall() const;
  void divide_capacity(NodeId node, Neighbor& neighbor);

  Router& router_;
  ForwardingContext& context_;
  std::map<NodeId, Neighbor> neighbors_;
  NodeConditions conditions_;
  /// A report has changed an input of `conditions_`.
  bool has_host_queue_ = false;
  bool has_new_conditions_ = false;
  TimePoint last_traffic_time_;
  uint64_t queue_bypass_count_ = 0;
};

}  // namespace zephyr
