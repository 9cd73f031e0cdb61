#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "testbed/scenario.h"

namespace zephyr {

/// The minimum-delay paths from one site; both vectors are indexed by `SiteId`.
struct PathTree {
  /// Infinite for an unreachable site.
  std::vector<double> delay_ms;
  /// The last hop to each site; empty for the root and for an unreachable site.
  std::vector<std::optional<DirectionIndex>> last_hop;
};

/// The true state of the deployment between two events of a scenario.
class FaultPhase {
 public:
  static constexpr double max_healthy_delay_ms = 400;

  /// `directions` is indexed by `DirectionIndex`; `down_nodes` are dead or paused.
  FaultPhase(const Scenario& scenario, Duration begin, const std::vector<LinkModel>& directions,
             std::set<NodeId> down_nodes);

  [[nodiscard]] Duration get_begin() const { return begin_; }
  [[nodiscard]] bool is_node_up(NodeId node) const { return !down_nodes_.contains(node); }

  /// Over healthy links: both ends have a running node, and neither direction has failed or loses
  /// more than `Scenario::max_healthy_loss_percent`.
  [[nodiscard]] const PathTree& get_paths(SiteId source) const {
    return paths_[std::to_underlying(source)];
  }
  [[nodiscard]] bool has_healthy_path(SiteId source, SiteId destination) const;

  /// The round trip from `site` to the nearest quorum of running members of `cell`, over links
  /// that have not failed; infinite if the site is cut off from every quorum.
  [[nodiscard]] double get_quorum_round_trip_ms(SiteId site, const CellSpec& cell) const;
  [[nodiscard]] bool reaches_quorum(SiteId site, const CellSpec& cell) const;

 private:
  Duration begin_;
  std::set<NodeId> down_nodes_;
  std::vector<PathTree> paths_;
  /// Like `paths_`, but also over links with any loss below 100%.
  std::vector<PathTree> lossy_paths_;
};

/// Replays a scenario's events, so that the checker knows when a promise has an exception.
class FaultTimeline {
 public:
  explicit FaultTimeline(const Scenario& scenario);

  /// In time order. The first phase has no fault and begins at `Duration::min()`.
  [[nodiscard]] std::span<const FaultPhase> get_phases() const { return phases_; }
  [[nodiscard]] const FaultPhase& get_phase(Duration time) const;

 private:
  std::vector<FaultPhase> phases_;
};

}  // namespace zephyr
