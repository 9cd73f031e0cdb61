#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <vector>

#include "forwarding/channel_bypass.h"
#include "forwarding/packet_forwarder.h"
#include "forwarding/probe_mode_selector.h"
#include "link/channel.h"

namespace zephyr {

/// The lanes that one shard owns. Opens them on demand, runs their timers, publishes their status
/// and measurements, starts local repair for the failed ones, and closes the unused ones.
class LaneTable {
 public:
  /// The neighbor and lane of `identity` are ignored. The references must outlive the table.
  LaneTable(ShardIndex shard, const ChannelIdentity& identity, ForwardingContext& context,
            PacketForwarder& forwarder, TimePoint now);

  /// The lane's channel. Null if the topology allows no channel to the sender, or if the datagram
  /// was in flight when its channel closed. Valid until the end of `advance_time`.
  Channel* find_receiving_channel(const DatagramHeader& header, TimePoint now);
  void open_lane(LaneId id, TimePoint now) { find_or_open_lane(id, now); }
  void send_packet(LanePacket&& outgoing, TimePoint now);

  void set_capacity(const LaneCapacity& capacity);
  void set_conditions(NodeConditions conditions);
  /// Call it after `NeighborTable::apply_settings`.
  void apply_settings(const NeighborSettings& settings, TimePoint now);

  /// Follows the current routes, and advances the channels that are due; see
  /// `Channel::advance_time`.
  void advance_time(TimePoint now, LocalDelay local_delay);
  [[nodiscard]] TimePoint get_next_wakeup() const { return next_wakeup_; }
  /// Call it after passing a datagram to `channel`.
  void update_wakeup(const Channel& channel) {
    next_wakeup_ = std::min(next_wakeup_, channel.get_next_wakeup());
  }
  /// Makes `get_next_wakeup` due, and the next `advance_time` review every lane.
  void request_review() {
    next_wakeup_ = TimePoint::min();
    needs_full_review_ = true;
  }

  /// How often a channel has transmitted less than two full datagrams of data at once.
  [[nodiscard]] uint64_t get_small_flush_count() const { return small_flush_count_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Lane {
    /// Until then `advance_time` skips the lane, which saves the cache misses of reading its
    /// channel. Every input to the channel resets it.
    TimePoint next_review = TimePoint::min();
    LaneId id;
    std::unique_ptr<Channel> channel;
    /// As last published.
    LaneStatus status;
    bool was_probing = false;
    TimePoint next_report;
    Duration reported_round_trip{};
    ChannelUsage usage;
    /// When the channel was opened or last transmitted data.
    TimePoint last_use_time;
    LossBypass loss_bypass;
  };

  static uint32_t pack_lane_id(LaneId lane) {
    return pack_node_id(lane.neighbor) << 8 | lane.index;
  }

  [[nodiscard]] bool is_own(LaneId lane) const;
  [[nodiscard]] bool is_required(LaneId lane) const;
  [[nodiscard]] Lane* find_lane(LaneId id) const;
  Lane* find_or_open_lane(LaneId id, TimePoint now);
  void apply_base_delay(Lane& lane) const;
  void apply_topology(TimePoint now);
  void update_usage(Lane& lane, TimePoint now) const;
  void advance_channel(Lane& lane, TimePoint now, LocalDelay local_delay);
  /// Returns true if the status has changed.
  bool update_status(Lane& lane);
  void publish_status(LaneId lane, const LaneStatus& status);
  void report_measurements(Lane& lane, bool is_forced, TimePoint now);
  void repair_lane(Lane& lane, TimePoint now);
  /// Returns the closed lanes.
  std::vector<std::unique_ptr<Lane>> close_lanes(absl::FunctionRef<bool(const Lane&)> should_close,
                                                 TimePoint now);

  ShardIndex shard_;
  ChannelIdentity identity_;
  ForwardingContext& context_;
  PacketForwarder& forwarder_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  /// By `pack_lane_id`.
  absl::flat_hash_map<uint32_t, Lane*> lane_index_;
  /// Rises when lanes are closed.
  uint64_t generation_ = 0;
  /// When each lane was last closed.
  std::map<LaneId, TimePoint> close_times_;
  uint64_t routes_version_ = 0;
  NodeConditions conditions_;
  ProbeModeSelector probe_modes_;
  TimePoint next_wakeup_ = TimePoint::min();
  bool needs_full_review_ = false;
  uint64_t small_flush_count_ = 0;
};

}  // namespace zephyr
