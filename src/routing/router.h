#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "routing/detour_planner.h"
#include "routing/placement.h"
#include "routing/route_snapshot.h"
#include "routing/router_config.h"
#include "routing/traffic_meter.h"
#include "site/capacity_share.h"
#include "site/channel_report.h"
#include "site/node_health.h"
#include "topology/network_view.h"

namespace zephyr {

/// One direction of a configured link, as the link-state database describes it.
struct LinkSnapshot {
  SiteId from{};
  SiteId to{};
  /// An end is reachable. The advertisement of an unreachable site is outdated, so a direction
  /// that starts at such a site has no state or measurements.
  bool is_known = false;
  /// Both ends are reachable and advertise the link as up.
  bool is_up = false;
  /// Flap damping keeps traffic off the link unless it is the only path.
  bool is_withheld = false;
  bool is_lossy = false;
  bool is_shedding = false;
  Duration delay{};
  Duration jitter{};
  Duration cost{};
  double loss_ratio = 0;
  double load_bps = 0;
  double capacity_bps = 0;
};

struct RoutingSnapshot {
  std::vector<LinkSnapshot> links;
  /// The path of lowest cost from the local site to each reachable site, both included.
  std::map<SiteId, std::vector<SiteId>> best_paths;
  /// For each number of path changes above 0, how many streams ingested here had that many. Ended
  /// streams stay counted. Adding or removing a destination is not a path change.
  std::map<uint32_t, uint64_t> stream_count_by_path_changes;
};

/// One node's routing state: site membership, the link-state database and stream placement.
/// Sans-I/O. docs/internals/routing.md describes the protocol.
class Router final : public NetworkView {
 public:
  /// `sender` must send a message of `Service::link_state` or `Service::site` directly on the
  /// channel to its destination, which is always a monitored peer or a node that wrote to this one.
  Router(RouterConfig config, Topology topology, NodeId local_node, BootId boot_id, uint64_t seed,
         MessageSender& sender, TimePoint now);
  ~Router() override;

  /// `topology` must contain the local node.
  void set_topology(Topology topology, TimePoint now);
  /// The `boot_id` field is ignored.
  void set_local_status(const NodeStatus& status, TimePoint now);
  void set_local_health(NodeHealth health);

  void record_traffic(const TrafficSample& sample, TimePoint now);
  /// The load of the streams that this node ingests or owns. Changes in place.
  [[nodiscard]] const PriorityHistogram& get_node_histogram() const;

  /// Changes in place; copy it for another thread.
  [[nodiscard]] const RouteSnapshot& get_routes() const;

  /// Call it for every open channel, monitored or not: at once when `is_up` changes, and otherwise
  /// every 20 to 100 ms. A channel that closes is reported as down.
  void handle_channel_report(NodeId peer, const ChannelReport& report, TimePoint now);

  /// For `Service::link_state` and `Service::site`.
  void handle_message(NodeId source, Service service, ByteSpan payload, TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// Brings `placement` up to date; call it for each frame at ingest. It returns after a few
  /// comparisons unless the link state or `demand.destinations` changed. Returns true if
  /// `placement.tree` or `placement.shed_destinations` changed.
  bool place_frame(Placement& placement, const StreamDemand& demand, size_t frame_bytes,
                   TimePoint now);

  /// Whether the links of `placement` can carry a requested keyframe now; see `KeyframePacer`.
  bool try_admit_keyframe(const Placement& placement, TimePoint now);

  /// Plans with the current link state.
  [[nodiscard]] DetourPlanner& get_planner();

  /// The pacing limit of the channel to `peer` in a linked site: the link's configured capacity,
  /// divided by demand among the site's nodes and then among this node's channels.
  [[nodiscard]] ShareLimits get_channel_limits(NodeId peer) const;
  /// The capacity that the site advertises towards `neighbor`, if it is below the configured one.
  [[nodiscard]] std::optional<double> find_degraded_capacity_bps(SiteId neighbor) const;
  [[nodiscard]] bool is_link_shedding(SiteId neighbor) const;
  /// Another node of the site reaches `neighbor` much sooner than this one.
  [[nodiscard]] bool has_faster_gateway(SiteId neighbor) const;

  [[nodiscard]] RoutingSnapshot take_snapshot() const;
  void collect_metrics(MetricsSink& sink) const;

  [[nodiscard]] NodeId get_local_node() const override;
  [[nodiscard]] const Topology& get_topology() const override;
  [[nodiscard]] std::shared_ptr<const Topology> share_topology() const override;
  [[nodiscard]] uint64_t get_version() const override;
  [[nodiscard]] uint64_t get_membership_version() const override;
  [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId node) const override;
  [[nodiscard]] std::optional<NodeStatus> find_advertised_status(NodeId node) const override;
  [[nodiscard]] bool is_excluded() const override;
  [[nodiscard]] bool is_delayed() const override;
  [[nodiscard]] bool is_avoided_by_directory(NodeId node) const override;
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId site) const override;
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId site,
                                                        StreamId stream) const override;
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId site) const override;
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId first,
                                                             SiteId second) const override;
  [[nodiscard]] std::vector<WorkingLink> list_working_links() const override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace zephyr
