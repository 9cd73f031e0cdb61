#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "wire/native_codec.h"

namespace zephyr {

/// Divides an uplink among the publishers of one connection. Those that follow no target take their
/// bitrate, and the others share the rest in proportion to their maximum bitrates.
class UplinkAllocator {
 public:
  struct Demand {
    /// 0 for a publisher that follows no target.
    uint64_t max_bitrate_bps = 0;
    double source_bitrate_bps = 0;
    /// Of the publisher's last frame.
    TimePoint time;
  };

  void record_demand(ChannelId channel, const Demand& demand) { demands_[channel] = demand; }
  void remove_channel(ChannelId channel) { demands_.erase(channel); }

  /// The share of `available_bps`, from 0 to 1, for the target of `channel`, which has a demand.
  [[nodiscard]] double compute_share(ChannelId channel, double available_bps, TimePoint now) const;

 private:
  absl::flat_hash_map<ChannelId, Demand> demands_;
};

}  // namespace zephyr
