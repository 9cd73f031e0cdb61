#pragma once

#include <algorithm>
#include <cmath>

namespace zephyr {

/// A sender's pacing rates.
struct ShareLimits {
  double burst_bps = 0;
  /// At most `burst_bps`. These add up to the capacity, also if all senders start at once.
  double exclusive_bps = 0;

  bool operator==(const ShareLimits&) const = default;
};

/// One sender's part of a capacity that several senders pace to. Each gets its demand and an equal
/// part of the remainder, scaled down under overload. Near the capacity the parts add up to it.
/// Below, they exceed it, because a burst at a few senders would otherwise queue on an underused
/// link.
class CapacityShare {
 public:
  /// Call it once for each sender.
  void add_demand(double demand_bps, bool is_own) {
    own_demand_bps_ += is_own ? demand_bps : 0;
    total_demand_bps_ += demand_bps;
    ++sender_count_;
  }

  /// The own part of `limits`, which all senders share.
  [[nodiscard]] ShareLimits divide_limits(const ShareLimits& limits) const {
    return {compute_share_bps(limits.burst_bps), compute_exclusive_bps(limits.exclusive_bps)};
  }

  [[nodiscard]] double compute_share_bps(double capacity_bps) const {
    const double equal_part = get_equal_part();
    const double overcommitted_bps =
        std::max(max_overcommitted_load_ratio * capacity_bps - total_demand_bps_, 0.0);
    return compute_exclusive_bps(capacity_bps) +
           overcommitted_bps * (std::sqrt(equal_part) - equal_part);
  }

 private:
  [[nodiscard]] double get_equal_part() const { return 1.0 / std::max(sender_count_, 1); }
  [[nodiscard]] double compute_exclusive_bps(double capacity_bps) const {
    const double headroom_bps =
        std::max(capacity_bps - total_demand_bps_, min_headroom_ratio * capacity_bps);
    return capacity_bps * (own_demand_bps_ + headroom_bps * get_equal_part()) /
           (total_demand_bps_ + headroom_bps);
  }

  /// Lets an idle sender start while the others fill the capacity.
  static constexpr double min_headroom_ratio = 0.05;
  static constexpr double max_overcommitted_load_ratio = 0.8;

  double own_demand_bps_ = 0;
  double total_demand_bps_ = 0;
  int sender_count_ = 0;
};

}  // namespace zephyr
