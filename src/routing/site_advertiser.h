#pragma once

#include <map>
#include <ranges>

#include "base/token_bucket.h"
#include "routing/advertiser_election.h"
#include "routing/link_monitor.h"
#include "routing/link_state_database.h"
#include "site/channel_report.h"
#include "site/site_membership.h"
#include "site/slow_node_selector.h"

namespace zephyr {

/// Combines this node's channel reports into its report to the site and, on the node that
/// advertises the site, all nodes' reports into the site's advertisement.
class SiteAdvertiser {
 public:
  SiteAdvertiser(const RouterConfig& config, NodeId local_node, BootId boot_id,
                 MessageSender& sender, LinkStateDatabase& database, TimePoint now);

  void set_topology(const Topology& topology, TimePoint now);
  void set_local_status(NodeStatus status, TimePoint now);
  void set_local_health(NodeHealth health) { local_health_ = health; }
  /// Call it when `get_next_wakeup` is due, with the histogram of the streams that the node
  /// ingests.
  void set_local_histogram(const PriorityHistogram& histogram);
  void handle_channel_report(NodeId peer, const ChannelReport& report, TimePoint now);
  void handle_site_message(NodeIndex source, ByteSpan payload, TimePoint now);

  /// Call it when another node's advertisement of the local site arrives.
  void schedule_update(TimePoint now) { update_time_ = std::min(update_time_, now); }

  DatabaseChange advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return update_time_; }

  [[nodiscard]] const NodeStatus& get_local_status() const { return local_status_; }
  /// See `RouteSnapshot::find_advertiser`.
  [[nodiscard]] std::optional<NodeIndex> find_advertiser() const;
  /// See `AdvertiserElection::is_excluded`; as of the last `advance_time`.
  [[nodiscard]] bool is_excluded() const { return election_.is_excluded(last_update_); }
  /// See `NetworkView::is_delayed`; as of the last `advance_time`.
  [[nodiscard]] bool is_delayed() const { return last_update_ >= delay_confirmation_time_; }
  [[nodiscard]] const GatewayMap& get_gateways() const { return gateways_; }
  /// See `Router::has_faster_gateway`.
  [[nodiscard]] bool has_faster_gateway(SiteId neighbor) const;
  /// See `Router::get_channel_capacity_bps`.
  [[nodiscard]] double get_channel_capacity_bps(NodeId peer) const;
  /// The advertised capacity towards `neighbor`, if it is below the configured one.
  [[nodiscard]] std::optional<double> find_degraded_capacity_bps(SiteId neighbor) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Link {
    double configured_capacity_bps = 0;
    LinkMonitor monitor;
  };

  /// The entries of `channels_` that lead to `site`.
  [[nodiscard]] auto list_channels(SiteId site) const {
    return std::ranges::subrange(channels_.lower_bound({site, 0}),
                                 channels_.lower_bound({site, max_nodes_per_site}));
  }
  [[nodiscard]] NodeReport build_report() const;
  /// Of the channel to `node` of the local site; 0 for a loss that retransmissions repair in time.
  [[nodiscard]] uint8_t get_loss_percent(NodeIndex node) const;
  /// The shortest round trip of a channel to another site that is neither suspect nor queued.
  [[nodiscard]] std::optional<Duration> find_responsive_round_trip() const;
  /// Another node of the site reports a working link.
  [[nodiscard]] bool has_remote_gateway() const;
  /// A gateway is reachable, directly or through the advertiser.
  [[nodiscard]] bool can_reach_gateway() const;
  /// The node reaches no other site and at most half of its own.
  [[nodiscard]] bool is_cut_off() const;
  /// A channel to another site is suspect, or has just gone down.
  [[nodiscard]] bool has_failing_link(TimePoint now) const;
  /// The node has lost most of its site, and the cause may be its own network.
  [[nodiscard]] bool is_unconfirmed_minority(TimePoint now) const;
  /// The node is slow, and has a long round trip to its site's advertiser.
  [[nodiscard]] bool is_delayed_in_site() const;
  /// Queues make every link of the site miss the deadline, while a neighbor has one that does not.
  [[nodiscard]] bool is_delayed_on_links() const;
  /// Channels to several sites miss the deadline in one direction, and are fast in the other.
  [[nodiscard]] bool has_one_way_queue() const;
  /// The link to the site of `peer` is down, and its advertisement precedes a restart of `peer`.
  [[nodiscard]] bool has_outdated_advertisement(NodeId peer) const;
  /// `advertisement` may be null.
  [[nodiscard]] bool is_local_boot_listed(const Advertisement* advertisement) const;
  /// The neighbors have just advertised every link to this site as down, and the site's
  /// advertisement is from before this node's boot. `report` is the local one.
  [[nodiscard]] bool is_site_restarting(const NodeReport& report) const;
  std::map<SiteId, AdvertisedLink> update_links(TimePoint now);
  std::map<NodeIndex, NodeStatus> update_nodes(const NodeSet& advertised_slow_nodes, TimePoint now);
  /// When `next` may replace the site's advertisement `previous`, which is null before the first.
  [[nodiscard]] TimePoint get_origination_time(const Advertisement* previous,
                                               const Advertisement& next) const;
  [[nodiscard]] Duration get_load_interval() const {
    return site_count_ * config_.load_interval_per_site;
  }
  [[nodiscard]] Duration get_cost_interval() const {
    return site_count_ * config_.cost_interval_per_site;
  }
  void record_origination(const Advertisement* previous, const Advertisement& next, TimePoint now);

  const RouterConfig& config_;
  NodeId local_node_;
  LinkStateDatabase& database_;
  SiteMembership membership_;
  AdvertiserElection election_;
  SlowNodeSelector slow_node_selector_;
  std::optional<NodeIndex> advertiser_;
  GatewayMap gateways_;
  NodeStatus local_status_;
  NodeHealth local_health_;
  PriorityHistogram local_histogram_;
  uint32_t site_node_count_ = 1;
  int site_count_ = 1;
  std::map<NodeId, ChannelReport> channels_;
  /// For each restarted peer, the stamp of its site's advertisement that named the previous boot.
  std::map<NodeId, AdvertisementStamp> outdated_stamps_;
  std::map<SiteId, Link> links_;
  /// When a suspect channel to another site last went down.
  TimePoint link_failure_time_ = TimePoint::min();
  /// The loss of a node during `has_failing_link` is not flooded before this time.
  TimePoint departure_confirmation_time_ = TimePoint::min();
  TimePoint delay_confirmation_time_ = never;
  TimePoint update_time_;
  TimePoint last_update_;
  /// After a start or a pause, the node waits until this time for its channels to come up.
  TimePoint grace_end_;
  bool is_joined_ = false;
  std::optional<TimePoint> last_origination_;
  TokenBucket load_budget_;
  /// For the costs and states of links. Queues change those, and flooding them adds to the queues.
  TokenBucket cost_budget_;
  /// For the status of live nodes, which overload changes repeatedly.
  TokenBucket status_budget_;
};

}  // namespace zephyr
