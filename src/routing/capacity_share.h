#pragma once

#include <algorithm>

namespace zephyr {

/// One sender's part of a capacity that several senders pace to. Each gets its demand and an equal
/// part of the remainder, scaled down under overload, so the parts always add up to the capacity.
class CapacityShare {
 public:
  /// Call it once for each sender.
  void add_demand(double demand_bps, bool is_own) {
    own_demand_bps_ += is_own ? demand_bps : 0;
    total_demand_bps_ += demand_bps;
    ++sender_count_;
  }

  [[nodiscard]] double compute_share_bps(double capacity_bps) const {
    const double headroom_bps =
        std::max(capacity_bps - total_demand_bps_, min_headroom_ratio * capacity_bps);
    return capacity_bps * (own_demand_bps_ + headroom_bps / std::max(sender_count_, 1)) /
           (total_demand_bps_ + headroom_bps);
  }

 private:
  /// Lets an idle sender start while the others fill the capacity.
  static constexpr double min_headroom_ratio = 0.05;

  double own_demand_bps_ = 0;
  double total_demand_bps_ = 0;
  int sender_count_ = 0;
};

}  // namespace zephyr
