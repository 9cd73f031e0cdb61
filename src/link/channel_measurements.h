#pragma once

#include <cstdint>
#include <optional>

#include "base/loop_load.h"
#include "link/delivery_meter.h"

namespace zephyr {

enum class ChannelState : uint8_t {
  /// No session with the neighbor yet, or no acknowledgement progress for `down_timeout`.
  down,
  /// No acknowledgement progress for `suspect_timeout`: time for local repair.
  suspect,
  /// The neighbor acknowledges datagrams, so both directions work.
  up,
};

/// How far the latest round trip exceeded that of the link without queues.
struct QueueSample {
  Duration delay{};
  TimePoint send_time;
  /// The same plus the neighbor's feedback delay.
  TimePoint delayed_send_time;
};

/// The outgoing direction of a channel. Rates are bits per second, IP headers included.
struct ChannelMeasurements {
  /// Smoothed, without the neighbor's feedback delay.
  Duration round_trip_time{};
  /// Half the minimum round trip of the last seconds; both ends measure nearly the same value.
  Duration base_delay{};
  /// Smoothed one-way delay, queueing on the link included. A one-way delay step shows here.
  Duration delay{};
  /// Mean deviation of the one-way delay.
  Duration jitter{};
  /// See `DelayEstimator::get_queue_peak`.
  DelayPeak queue_peak;
  /// Share of datagrams lost, before repair. A single outage does not count.
  double loss_ratio = 0;
  /// See `ReportWriter::get_loss_ratio`.
  double incoming_loss_ratio = 0;
  /// Mean number of consecutive datagrams lost.
  double burst_length = 1;
  /// Mean duration of a burst if the bursts are long, and otherwise 0; see `LossModel`.
  Duration burst_duration{};
  double burst_loss_ratio = 0;
  /// Everything transmitted, retransmissions and parity included, other than padding.
  double sent_bps = 0;
  /// Demand: control and media packets passed to `send_packet`, without replays and repair. It can
  /// exceed the capacity.
  double offered_bps = 0;
  /// Retransmissions and parity, a part of `sent_bps`.
  double repair_bps = 0;
  /// Reports, a part of `sent_bps`. With many thin channels they take several percent of a link.
  double report_bps = 0;
  /// Storage packets, a part of `sent_bps`. They yield to media.
  double storage_bps = 0;
  /// Of the newest acknowledged datagrams, padding included.
  DeliveryMeter::Rates delivery;
  /// The pacing rate: the channel's share of the link.
  double capacity_bps = 0;
  /// The link has less than its configured capacity.
  bool is_degraded = false;
  /// See `Channel::set_exclusive_capacity`.
  bool has_replay_backlog = false;
  /// `capacity_bps - offered_bps - repair_bps`, at least 0.
  double spare_capacity_bps = 0;
  /// Time to transmit the queued control and media packets at `capacity_bps`.
  Duration queue_delay{};
  /// The largest UDP payload that is sent on this path; 0 without a session.
  size_t datagram_bytes = 0;
};

}  // namespace zephyr
