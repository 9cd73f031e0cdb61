#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace zephyr {

/// A node whose channels inside its site lose more than this is bypassed.
inline constexpr double in_site_lossy_ratio = 0.2;

/// The measurements of one node-to-node channel, in the outgoing direction.
struct ChannelReport {
  /// False before the first round trip, and after about 200 ms without acknowledgement progress.
  /// Mere suspicion, which starts local repair, leaves it true.
  bool is_up = false;
  bool is_suspect = false;
  /// Smoothed one-way delay.
  Duration delay{};
  /// The minimum round-trip time over the last seconds.
  Duration min_round_trip{};
  /// Smoothed.
  Duration round_trip{};
  /// See `QueueSample::delay`.
  Duration queue_delay{};
  /// The round trip that `queue_delay` is relative to.
  Duration base_round_trip{};
  Duration jitter{};
  /// Datagram loss before repair, 0 to 1.
  double loss_ratio = 0;
  double incoming_loss_ratio = 0;
  /// See `ChannelMeasurements::burst_duration`.
  Duration burst_duration{};
  double burst_loss_ratio = 0;
  /// Offered IP bits per second over about the last 100 ms, with repairs and reports, and
  /// with packets that the pacer dropped. Packets on a local-repair detour do not count.
  double load_bps = 0;
  /// See `DeliveryMeter::Rates`.
  double sent_bps = 0;
  double delivered_bps = 0;
  bool is_queued = false;
  Duration send_queue_delay{};
  /// The pacing rate that the channel needs: all that it sends, plus its backlog.
  double demand_bps = 0;
  /// The channel has a backlog of local repair, and cannot exceed its share for a burst.
  bool has_replay_backlog = false;
  /// From the handshake of lane 0. It is the neighbor's boot id unless that has reopened the lane.
  std::optional<BootId> session_boot_id;
};

}  // namespace zephyr
