#pragma once

#include <map>

#include "routing/advertiser_election.h"
#include "routing/channel_table.h"
#include "routing/link_monitor.h"
#include "routing/link_state_database.h"
#include "routing/origination_schedule.h"
#include "routing/traffic_meter.h"
#include "site/capacity_share.h"
#include "site/site_membership.h"
#include "site/slow_node_selector.h"

namespace zephyr {

/// Combines this node's channel reports into its report to the site and, on the node that
/// advertises the site, all nodes' reports into the site's advertisement.
class SiteAdvertiser {
 public:
  SiteAdvertiser(const RouterConfig& config, NodeId local_node, BootId boot_id,
                 MessageSender& sender, LinkStateDatabase& database, const NetworkGraph& graph,
                 TimePoint now);

  void set_topology(const Topology& topology, TimePoint now);
  void set_local_status(NodeStatus status, TimePoint now);
  void set_local_health(NodeHealth health);
  /// Call it when `get_next_wakeup` is due, with the histogram of the streams that the node
  /// ingests.
  void set_local_histogram(const PriorityHistogram& histogram);
  TrafficMeter& get_traffic_meter() { return traffic_meter_; }
  void handle_channel_report(NodeId peer, ChannelReport report, TimePoint now);
  void handle_site_message(NodeIndex source, ByteSpan payload, TimePoint now);

  /// Call it when another node's advertisement of the local site arrives.
  void schedule_update(TimePoint now) { update_time_ = std::min(update_time_, now); }

  DatabaseChange advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return update_time_; }

  [[nodiscard]] const NodeStatus& get_local_status() const { return local_status_; }
  /// See `RouteSnapshot::find_advertiser`.
  [[nodiscard]] std::optional<NodeIndex> find_advertiser() const;
  /// See `NetworkView::is_excluded`; as of the last `advance_time`.
  [[nodiscard]] bool is_excluded() const {
    return !capabilities_.has_capability(NodeCapability::belong_to_site);
  }
  /// See `NetworkView::is_delayed`; as of the last `advance_time`.
  [[nodiscard]] bool is_delayed() const {
    return !capabilities_.has_capability(NodeCapability::keep_clients);
  }
  [[nodiscard]] const GatewayMap& get_gateways() const { return gateways_; }
  /// See `Router::has_faster_gateway`.
  [[nodiscard]] bool has_faster_gateway(SiteId neighbor) const;
  /// See `Router::get_channel_limits`.
  [[nodiscard]] ShareLimits get_channel_limits(NodeId peer) const;
  /// The advertised capacity towards `neighbor`, if it is below the configured one.
  [[nodiscard]] std::optional<double> find_degraded_capacity_bps(SiteId neighbor) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Link {
    double configured_capacity_bps = 0;
    LinkMonitor monitor;
    /// When fewer than half of the site's nodes last reported the link as down.
    TimePoint majority_up_time = TimePoint::min();
  };

  [[nodiscard]] NodeReport build_report() const;
  /// The link sheds, or can start to before the next reports, so its monitor needs a histogram.
  [[nodiscard]] bool may_shed(SiteId neighbor, const Link& link) const;
  /// Marks a link of the local `report` as down if all its channels are suspect, and half of the
  /// site has just lost it. A busy node has long timeouts, and would keep the link up for all.
  void confirm_link_failures(NodeReport& report, TimePoint now);
  /// Requires the local report in `membership_`.
  [[nodiscard]] NodeObservations collect_observations(TimePoint now);
  [[nodiscard]] bool is_accepting_clients() const {
    return local_status_.is_accepting_clients &&
           capabilities_.has_capability(NodeCapability::accept_clients);
  }
  /// Another node of the site reports a working link.
  [[nodiscard]] bool has_remote_gateway() const;
  /// A gateway is reachable, directly or through the advertiser.
  [[nodiscard]] bool can_reach_gateway() const;
  /// `advertisement` may be null.
  [[nodiscard]] bool is_local_boot_listed(const Advertisement* advertisement) const;
  /// The neighbors have just advertised every link to this site as down, and the site's
  /// advertisement is from before this node's boot. `report` is the local one.
  [[nodiscard]] bool is_site_restarting(const NodeReport& report) const;
  AdvertisedLinks update_links(TimePoint now);
  NodeSet select_slow_nodes(const NodeSet& advertised_slow_nodes, TimePoint now);
  [[nodiscard]] AdvertisedNodes list_nodes(const NodeSet& slow_nodes) const;

  const RouterConfig& config_;
  NodeId local_node_;
  LinkStateDatabase& database_;
  ChannelTable channels_;
  PathAssessor path_assessor_;
  SiteMembership membership_;
  AdvertiserElection election_;
  OriginationSchedule schedule_;
  NodeCapabilities capabilities_;
  SlowNodeSelector slow_node_selector_;
  std::optional<NodeIndex> advertiser_;
  GatewayMap gateways_;
  NodeStatus local_status_;
  NodeHealth local_health_;
  PriorityHistogram local_histogram_;
  TrafficMeter traffic_meter_;
  uint32_t site_node_count_ = 1;
  std::map<SiteId, Link> links_;
  /// When a node last left during `ChannelTable::has_failing_link`.
  std::optional<TimePoint> ambiguous_departure_time_;
  /// Until then, the node advertises `NodeStatus::is_delayed`.
  TimePoint delayed_status_end_ = TimePoint::min();
  TimePoint update_time_;
  TimePoint last_update_;
  /// After a start or a pause, the node waits until this time for its channels to come up.
  TimePoint grace_end_;
  bool is_joined_ = false;
};

}  // namespace zephyr
