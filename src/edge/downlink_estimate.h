#pragma once

#include <cstddef>

#include "base/time.h"

namespace zephyr {

/// What a transport knows of the path to its viewer when it calls `WriteTarget::collect_output`.
/// The default describes a path without limits. A frame is expected to arrive after
///
///     stall_duration + max(unacknowledged_bytes / bytes_per_second,
///                          min_round_trip + foreign_queue_delay)
///                    - min_round_trip / 2 + frame size / bytes_per_second.
struct DownlinkEstimate {
  /// The rate at which the transport can deliver media, net of headers, parity and
  /// retransmissions; 0 before any measurement.
  double bytes_per_second = 0;
  /// The path has not been full lately, so its capacity may be far above `bytes_per_second`. Such a
  /// rate lets the viewer move to a higher rendition, and never causes a frame to be dropped.
  bool is_lower_bound = true;
  /// The path has delivered `bytes_per_second`, which otherwise may be an initial guess.
  bool is_rate_proven = false;
  /// Without queueing.
  Duration min_round_trip{};
  /// The part of the round trip's excess that stays when the transport sends less.
  Duration foreign_queue_delay{};
  /// What the repair of a loss adds to a frame's delay; 0 on a path without loss.
  Duration repair_delay{};
  /// How long an acknowledgement has been overdue; 0 while they arrive.
  Duration stall_duration{};
  /// Media and padding that the transport has taken and that is neither acknowledged nor
  /// abandoned, whether it is in flight or unsent.
  size_t unacknowledged_bytes = 0;
  /// The transport abandons a frame that proves late, and the video that depends on it. A wrong
  /// admission then harms little audio, so doubtful video is admitted.
  bool drops_late_frames = false;
  /// The transport has delayed this call for long, because it could take no more bytes.
  bool has_held_frames = false;
};

}  // namespace zephyr
