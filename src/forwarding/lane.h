#pragma once

#include "link/channel_measurements.h"
#include "wire/datagram.h"

namespace zephyr {

/// One channel to a neighbor.
struct LaneId {
  NodeId neighbor;
  LaneIndex index = 0;

  auto operator<=>(const LaneId&) const = default;
};

/// What forwarding decisions need to know of a lane. Only the lane's shard changes it.
struct LaneStatus {
  bool is_open = false;
  ChannelState state = ChannelState::down;
  /// A handshake has succeeded, so any state but `up` is a failure.
  bool had_session = false;
  /// See `LossBypass` and `QueueBypass`.
  bool is_lossy = false;
  bool has_neighbor_queue = false;
  /// Suspect, but still in use; see `NodeConditions::has_common_stall`.
  bool is_repair_deferred = false;
  /// The neighbor can read an `AudienceRank`.
  bool accepts_audience_rank = false;

  [[nodiscard]] bool is_working() const {
    return (state == ChannelState::up || is_repair_deferred) && !is_lossy && !has_neighbor_queue;
  }
  bool operator==(const LaneStatus&) const = default;
};

/// The lane that a packet takes, with its status when it was selected.
struct Hop {
  LaneId lane;
  LaneStatus status;
};

using ShardIndex = uint8_t;
inline constexpr size_t max_shard_count = 32;
/// A prime above `max_shard_count`, so that the lanes of one neighbor have different shards. With a
/// stride of 1, those of consecutive nodes would overlap on a few shards.
inline constexpr uint32_t lane_shard_stride = 37;

/// The kernel evaluates the same formula; see `bind_shard_sockets`.
constexpr ShardIndex select_lane_shard(LaneId lane, size_t shard_count) {
  return (std::to_underlying(lane.neighbor.site) + lane.neighbor.index +
          lane_shard_stride * lane.index) %
         shard_count;
}

/// The shard that handles `datagram`; 0 for an invalid one.
inline ShardIndex select_datagram_shard(ByteSpan datagram, size_t shard_count) {
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  return header ? select_lane_shard({header->sender, header->lane}, shard_count) : 0;
}

constexpr ShardIndex select_stream_shard(StreamId stream, size_t shard_count) {
  return static_cast<uint32_t>(mix_bits(std::to_underlying(stream))) % shard_count;
}

}  // namespace zephyr
