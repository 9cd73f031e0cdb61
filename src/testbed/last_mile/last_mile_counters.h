#pragma once

#include "testbed/emulator/link_model.h"

namespace zephyr {

/// What the shapers of one or more clients counted.
struct LastMileCounters {
  LinkCounters downlink;
  LinkCounters uplink;
  /// Delivered more than `LastMileShaper::max_delivery_lag` after their arrival time.
  uint64_t lagging_packet_count = 0;

  LastMileCounters& operator+=(const LastMileCounters& other) {
    downlink += other.downlink;
    uplink += other.uplink;
    lagging_packet_count += other.lagging_packet_count;
    return *this;
  }
};

}  // namespace zephyr
