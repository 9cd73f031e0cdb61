#pragma once

#include <cstddef>

#include "base/time.h"

namespace zephyr {

/// What a sender has measured about the path to its peer.
struct PathEstimate {
  /// The sustainable rate of message bytes, after headers and repair.
  double bits_per_second = 0;
  /// True if the path recently limited the rate. Otherwise `bits_per_second` is a lower bound.
  bool is_rate_limited = false;
  /// The wait of a new message behind earlier bytes, at the sender and in the network.
  Duration queue_delay{};
  /// Without queueing.
  Duration round_trip_time{};
  /// The share of packets lost, from 0 to 1.
  double loss_ratio = 0;

  /// The time from queueing a message of `byte_count` bytes to the arrival of its last byte.
  [[nodiscard]] Duration estimate_delivery_delay(size_t byte_count) const {
    return queue_delay + round_trip_time / 2 +
           from_seconds(static_cast<double>(byte_count) * 8 / bits_per_second);
  }
};

}  // namespace zephyr
