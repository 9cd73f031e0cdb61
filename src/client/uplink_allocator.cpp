#include "client/uplink_allocator.h"

#include <algorithm>

namespace zephyr {
namespace {

/// A publisher without a frame in this time has paused.
constexpr Duration demand_lifetime = 2s;
/// Keeps the share positive if the publishers without a target fill the uplink.
constexpr double min_adaptive_share = 0.01;

}  // namespace

double UplinkAllocator::compute_share(ChannelId channel, double available_bps,
                                      TimePoint now) const {
  const auto max_bitrate_bps = static_cast<double>(demands_.at(channel).max_bitrate_bps);
  if (max_bitrate_bps == 0 || available_bps <= 0) {
    return 1;
  }
  double fixed_bps = 0;
  double adaptive_bps = max_bitrate_bps;
  for (const auto& [other_channel, demand] : demands_) {
    if (other_channel != channel && now - demand.time < demand_lifetime) {
      fixed_bps += demand.max_bitrate_bps == 0 ? demand.source_bitrate_bps : 0;
      adaptive_bps += static_cast<double>(demand.max_bitrate_bps);
    }
  }
  return std::max(1 - fixed_bps / available_bps, min_adaptive_share) * max_bitrate_bps /
         adaptive_bps;
}

}  // namespace zephyr
