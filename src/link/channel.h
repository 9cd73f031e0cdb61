#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/loop_load.h"
#include "base/metrics.h"
#include "link/channel_config.h"
#include "link/channel_counters.h"
#include "link/channel_measurements.h"
#include "link/packet.h"
#include "topology/protocol_version.h"
#include "wire/datagram.h"

namespace zephyr {

struct ChannelIdentity {
  NodeId local_node;
  BootId local_boot_id{};
  NodeId neighbor;
  /// The result of `derive_link_secret`.
  Digest link_secret{};
  LaneIndex lane = 0;
  /// For log messages, such as "sin/0".
  std::string neighbor_label;
};

/// What the owner needs of a channel besides its packets.
struct ChannelUsage {
  ProbeMode probe_mode = ProbeMode::active;
  /// Dormant reports arrive when the neighbor sends its own. That saves it a wake-up per report and
  /// costs this node one.
  bool aligns_reports = false;
  /// The owner would close the channel.
  bool is_unused = false;

  bool operator==(const ChannelUsage&) const = default;
};

/// The sans-I/O, encrypted channel to one neighbor node; docs/internals/links.md describes the
/// protocol. Both nodes must create their end. Packets arrive in any order, and at most once while
/// neither node restarts and the path MTU does not fall.
///
/// In each loop iteration the owner passes in every pending datagram, selecting the channel by
/// the sender and lane of `parse_datagram_header`, queues packets, and then calls `advance_time` on
/// the channels whose `get_next_wakeup` is due. Only `advance_time` emits datagrams.
class Channel {
 public:
  /// `sink` must outlive the channel.
  Channel(const ChannelConfig& config, const ChannelIdentity& identity, double capacity_bps,
          DatagramSink& sink, TimePoint now);
  ~Channel();

  /// Queues a packet, in any state. Returns false, and counts a drop, if the packet has expired or
  /// the queue of its class is full.
  bool send_packet(OutgoingPacket packet, TimePoint now);

  /// Appends the packets that `datagram` completes to `packets`. `arrival_time` is the kernel's
  /// receive timestamp. A forged, replayed or malformed datagram is counted and ignored.
  void receive_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now,
                        std::vector<ReceivedPacket>& packets);

  /// Runs timers and transmits as much as pacing allows.
  /// The owner may not have read the datagrams of the last `local_delay.backlog_age`, so timeouts
  /// are that much longer.
  void advance_time(TimePoint now, LocalDelay local_delay = {});

  /// In the past if there is something to transmit.
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// The unexpired packets that are queued or unacknowledged, oldest first, without those that
  /// this function or `take_second_path_packets` has returned before. The channel keeps them.
  std::vector<OutgoingPacket> copy_pending_packets(TimePoint now);

  /// Removes and returns the acknowledged packets whose `retention` has not ended, oldest first.
  std::vector<RetainedPacket> take_retained_packets(TimePoint now);

  /// The packets that `advance_time` has retransmitted for the last time and that the owner should
  /// also send on another path, because parity covers neither a long burst nor a failure. Each
  /// packet is returned once.
  std::vector<OutgoingPacket> take_second_path_packets();

  /// The media packets that an overload has displaced by packets of a higher `shed_priority`, and
  /// that have no copy on another path.
  std::vector<OutgoingPacket> take_shed_packets();

  /// Sets the pacing rate: this channel's share of the link. `degraded_link_bps` is the capacity
  /// of a bottleneck that the site has detected, and has divided in place of the configured one.
  /// A `CapacityProbe` tests that capacity.
  void set_capacity(double capacity_bps, std::optional<double> degraded_link_bps = std::nullopt,
                    bool is_link_shedding = false);
  /// Limits the pacing rate during a backlog of replayed media. All channels of a detour get such a
  /// backlog at once, and at their usual rates they would overflow the link's buffer.
  void set_exclusive_capacity(double capacity_bps);

  /// Gives a new channel the link's one-way delay without queues, so that it does not take a queue
  /// for a clock offset. Too low a value makes packets look older for up to 10 minutes.
  void set_known_base_delay(Duration delay, Duration asymmetry = {});
  /// That value for another channel of the same link; empty without a session.
  [[nodiscard]] std::optional<Duration> find_known_base_delay() const;
  /// The `asymmetry` for such channels: half of the outgoing minus half of the incoming delay.
  [[nodiscard]] Duration get_asymmetry() const;
  /// Passes a later `asymmetry` to a session that may have started before any channel measured it.
  void set_link_asymmetry(Duration asymmetry);

  /// Multiplies the interval between the probes for an overdue acknowledgement.
  void set_probe_backoff(int factor);
  [[nodiscard]] bool is_probing() const;

  void set_usage(ChannelUsage usage);
  /// The local end is unused, and the neighbor has agreed or does not respond.
  [[nodiscard]] bool can_close() const;

  /// Changes only in `receive_datagram` and `advance_time`.
  [[nodiscard]] ChannelState get_state() const;
  [[nodiscard]] ChannelMeasurements get_measurements() const;
  [[nodiscard]] QueueSample get_queue_sample() const;
  [[nodiscard]] const ChannelCounters& get_counters() const;
  [[nodiscard]] NodeId get_neighbor() const;

  /// Empty before the first handshake.
  [[nodiscard]] std::optional<BootId> find_neighbor_boot_id() const;
  /// The oldest supported one before the first handshake.
  [[nodiscard]] ProtocolVersion get_neighbor_version() const;

  /// `labels` identify the neighbor.
  void collect_metrics(MetricsSink& sink, const MetricLabels& labels) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zephyr
