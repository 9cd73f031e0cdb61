#pragma once

#include <optional>

#include "forwarding/shard_exchange.h"
#include "routing/detour_planner.h"

namespace zephyr {

/// One thread's current route snapshot, and its cache of the detours in that snapshot.
class RouteView {
 public:
  /// `publisher` has published routes, and outlives the view.
  explicit RouteView(const RoutePublisher& publisher) : publisher_(publisher) { update_snapshot(); }

  /// Invalidates every reference into the view if there is a newer snapshot.
  void update_snapshot() {
    if (!publisher_.is_latest(snapshot_)) {
      snapshot_ = publisher_.get_latest();
      planner_.emplace(snapshot_->get_graph());
    }
  }

  const RouteSnapshot* operator->() const { return snapshot_.get(); }
  const RouteSnapshot& operator*() const { return *snapshot_; }
  /// The planner itself keeps its address across snapshots.
  [[nodiscard]] DetourPlanner& get_planner() { return *planner_; }

 private:
  const RoutePublisher& publisher_;
  RoutePublisher::Snapshot snapshot_;
  std::optional<DetourPlanner> planner_;
};

/// The pacing rate between two nodes of one site, whose network has no configured capacity.
inline constexpr double in_site_capacity_bps = 25e9;

/// The configured capacity between the local site and `site`, which is linked or the same.
inline double get_path_capacity_bps(const RouteSnapshot& routes, SiteId site) {
  const LinkSpec* const link = routes.get_topology().find_link(routes.get_local_node().site, site);
  return link != nullptr ? link->capacity_mbps * 1e6 : in_site_capacity_bps;
}

}  // namespace zephyr
