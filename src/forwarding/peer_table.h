#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "forwarding/backbone_config.h"
#include "forwarding/capacity_limit_timer.h"
#include "forwarding/channel_bypass.h"
#include "forwarding/probe_mode_selector.h"
#include "link/channel.h"
#include "routing/router.h"

namespace zephyr {

/// Moves packets off a channel that may not deliver them.
class RepairHandler {
 public:
  virtual ~RepairHandler() = default;

  /// Sends the pending packets of a channel that has stopped working another way.
  virtual void replay_pending_packets(Channel& channel, TimePoint now) = 0;

  /// Sends the packets that a failed neighbor has acknowledged, but perhaps not passed on, to the
  /// sites beyond it.
  virtual void replay_retained_packets(Channel& channel, TimePoint now) = 0;

  /// Sends a copy of a packet from `Channel::take_second_path_packets` around its link.
  virtual void send_on_second_path(const OutgoingPacket& pending, TimePoint now) = 0;
};

/// The channels to the nodes of the local site and of the linked sites. Opens them on demand, runs
/// their timers, passes their measurements to the router, and closes the unused ones.
class PeerTable {
 public:
  /// `identity.neighbor` is ignored. `router` and `sink` must outlive the table.
  PeerTable(const BackboneConfig& config, const ChannelIdentity& identity, Router& router,
            DatagramSink& sink, TimePoint now);

  /// Closes the channels that the router's topology no longer allows, replays their pending
  /// packets, and opens the monitored channels.
  void apply_topology(RepairHandler& repair_handler, TimePoint now);

  /// Returns null if the topology allows no channel to `node`. Valid until `apply_topology` or
  /// the end of `advance_time`.
  Channel* find_or_open_channel(NodeId node, TimePoint now);
  /// The datagram was in flight when its channel closed, and must not open it again.
  [[nodiscard]] bool is_late_report(const DatagramHeader& header, TimePoint now) const;
  [[nodiscard]] bool has_channel(NodeId node) const { return find_peer(node) != nullptr; }

  /// Returns the open channel to `node` if it is working: `up`, and without an active
  /// `ChannelBypass`. Otherwise null.
  [[nodiscard]] Channel* find_working_channel(NodeId node) const;
  /// See `ChannelBypass`.
  [[nodiscard]] bool has_neighbor_queue(NodeId node) const;

  /// Returns one of the working channels to `site`, chosen by `flow_hash`; null if there is none.
  /// It avoids bypassed nodes, and channels that could otherwise close.
  [[nodiscard]] Channel* select_working_channel(SiteId site, uint64_t flow_hash) const;

  /// Call it for each packet that follows a route. Without any for a while, the node is dormant.
  void record_traffic(TimePoint now) { probe_modes_.record_traffic(now); }

  /// See `Channel::advance_time`.
  void set_backlog_age(Duration age) { backlog_age_ = age; }

  /// Advances the channels that are due. Calls `repair_handler` after all states are current.
  void advance_time(RepairHandler& repair_handler, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// The lower median over the recently active in-site channels. It is 0 with fewer than two,
  /// since one channel does not tell which end is slow.
  [[nodiscard]] Duration compute_site_round_trip(TimePoint now) const;

  /// How often a channel has transmitted less than two full datagrams of data at once.
  [[nodiscard]] uint64_t get_small_flush_count() const { return small_flush_count_; }

  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Peer {
    std::unique_ptr<Channel> channel;
    ChannelState last_state = ChannelState::down;
    TimePoint next_report;
    TimePoint next_retained_replay = TimePoint::min();
    TimePoint failure_time;
    bool is_monitored = false;
    ChannelUsage usage;
    /// When the channel was opened or last transmitted data.
    TimePoint last_use_time;
    TimePoint last_advance_time;
    CapacityLimitTimer limit_timer;
    ChannelBypass bypass;

    [[nodiscard]] bool is_working() const {
      return !bypass.is_active() && channel->get_state() == ChannelState::up;
    }
  };

  [[nodiscard]] bool is_neighbor(NodeId node) const;
  [[nodiscard]] bool is_in_site(const Peer& peer) const {
    return peer.channel->get_neighbor().site == identity_.local_node.site;
  }
  [[nodiscard]] Peer* find_peer(NodeId node) const;
  [[nodiscard]] double get_capacity_bps(NodeId node) const;
  [[nodiscard]] std::optional<Duration> find_known_base_delay(SiteId site) const;
  void index_peer(Peer& peer);
  void update_usage(Peer& peer, TimePoint now) const;
  void advance_channel(Peer& peer, TimePoint now);
  void open_monitored_channels(TimePoint now);
  /// Returns the closed channels.
  std::vector<std::unique_ptr<Channel>> close_channels(
      absl::FunctionRef<bool(const Peer&)> should_close, TimePoint now);
  void update_bypass(Peer& peer);
  void report_measurements(Peer& peer, TimePoint now);

  BackboneConfig config_;
  ChannelIdentity identity_;
  Router& router_;
  DatagramSink& sink_;
  std::vector<std::unique_ptr<Peer>> peers_;
  /// Indexed by site id and node index; null where no channel is open.
  std::vector<std::vector<Peer*>> peers_by_site_;
  /// Rises when channels are closed.
  uint64_t generation_ = 0;
  /// When the channel to each node was last closed.
  std::map<NodeId, TimePoint> close_times_;
  ProbeModeSelector probe_modes_;
  Duration backlog_age_{};
  int probe_backoff_ = 1;
  uint64_t small_flush_count_ = 0;
  uint64_t queue_bypass_count_ = 0;
};

}  // namespace zephyr
