#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/network_view.h"
#include "routing/channel_report.h"
#include "routing/placement.h"
#include "routing/router_config.h"
#include "site/node_health.h"

namespace zephyr {

/// One direction of a configured link, as the link-state database describes it.
struct LinkSnapshot {
  SiteId from{};
  SiteId to{};
  /// Both ends advertise the link as up.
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
/// Sans-I/O. docs/routing.md describes the protocol.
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

  /// The node that monitors and advertises the local site; empty until this node has joined it.
  [[nodiscard]] std::optional<NodeIndex> find_advertiser() const;
  /// The stream's owner in the local site has just failed or been bypassed, so its successor may
  /// not yet know the receivers.
  [[nodiscard]] bool is_owner_failing_over(StreamId stream, TimePoint now) const;
  /// `NodeStatus::is_bypassed`, in constant time.
  [[nodiscard]] bool is_node_bypassed(NodeId node) const;

  /// The nodes to which the caller keeps probed channels, ascending: the rest of the site and a few
  /// nodes of each linked site. The relation is symmetric and changes only in `set_topology`.
  [[nodiscard]] std::span<const NodeId> get_monitored_peers() const;

  /// Call it for every open channel, monitored or not: at once when `is_up` changes, and otherwise
  /// every 20 to 100 ms. The load of a channel without reports for 1 s counts as 0.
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

  /// Returns a tree from the local site to those of `destinations` that are reachable without
  /// `excluded_links` (in either direction); it is empty if there is none. Paths that fit
  /// `time_left` are split by spare capacity according to `flow_hash`, such as a stream id. Sites
  /// beyond the far end of an excluded link are reached around that whole site where capacity
  /// allows. Cached; valid until the next non-const call.
  RouteSpan find_detour(const SiteSet& destinations, std::span<const DirectedLink> excluded_links,
                        uint64_t flow_hash, Duration time_left);

  /// False if the best path around the link to `neighbor` cannot take twice that link's load.
  bool has_detour_capacity(SiteId neighbor);

  /// Returns the path for a message from the local site to `destination`: the best one for
  /// `path_index` 0, and for 1 the best one with another first hop. Empty if there is none.
  /// Cached; valid until the next non-const call.
  RouteSpan find_path(SiteId destination, size_t path_index);

  /// The current one-way delay of a link, or the last known one while it is down. Constant time.
  [[nodiscard]] std::optional<Duration> find_link_delay(SiteId from, SiteId to) const;

  /// The pacing limit of the channel to `peer` in a linked site: the link's configured capacity,
  /// divided by demand among the site's nodes and then among this node's channels.
  [[nodiscard]] double get_channel_capacity_bps(NodeId peer) const;
  /// The capacity that the local site advertises for its link to `neighbor`; 0 without a link.
  [[nodiscard]] double get_advertised_capacity_bps(SiteId neighbor) const;
  /// The advertised load of the network's busiest link.
  [[nodiscard]] double get_max_link_load_bps() const;

  /// Rises when an advertisement changes; a cache of routes or link delays is valid until then.
  [[nodiscard]] uint64_t get_graph_version() const;

  [[nodiscard]] RoutingSnapshot take_snapshot() const;
  void collect_metrics(MetricsSink& sink) const;

  [[nodiscard]] NodeId get_local_node() const override;
  [[nodiscard]] const Topology& get_topology() const override;
  [[nodiscard]] uint64_t get_version() const override;
  [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId node) const override;
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId site) const override;
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId site,
                                                        StreamId stream) const override;
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId site) const override;
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId first,
                                                             SiteId second) const override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace zephyr
