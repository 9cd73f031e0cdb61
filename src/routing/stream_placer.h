#pragma once

#include <map>

#include "base/ewma.h"
#include "base/metrics.h"
#include "routing/path_split.h"
#include "routing/placement.h"

namespace zephyr {

/// Assigns the streams that this node ingests to trees. It keeps no table of streams: a stream's
/// placement is reviewed when its next frame arrives.
class StreamPlacer {
 public:
  StreamPlacer(const RouterConfig& config, const NetworkGraph& graph, const NetworkView& view,
               uint64_t seed);

  /// See `Router::place_frame`.
  bool place_frame(Placement& placement, const StreamDemand& demand, size_t frame_bytes,
                   TimePoint now);

  /// In the first rate window, the bytes so far give a lower bound.
  static double get_rate_bps(const Placement::State& state);

  /// What the streams ask of all links, shed or not, over about the last 2 s.
  const PriorityHistogram& update_priority_histogram(TimePoint now);

  [[nodiscard]] const std::map<uint32_t, uint64_t>& get_path_change_histogram() const {
    return path_change_histogram_;
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  enum DrawPurpose : uint64_t { leave_draw = 1, path_draw, return_draw, phase_draw };

  /// The inputs of one review of one stream.
  struct Review {
    Placement::State& state;
    StreamId stream{};
    uint32_t audience = 0;
    /// The reachable destinations.
    SiteSet destinations;
    /// A rebalance interval has passed, so a load-driven move is allowed.
    bool is_rebalance = false;
    TimePoint now;
    /// The links' loads lack this stream.
    bool is_shed = false;
  };

  /// What a pass over the current tree found.
  struct TreeCondition {
    /// A link is down, or is lossy or overloaded and this stream is to leave it.
    bool must_leave_link = false;
    /// Destinations whose path misses the deadline although the best one fits it.
    SiteSet late_destinations;
    /// Destinations whose path costs clearly more than the best one.
    SiteSet displaced_destinations;
  };

  /// A way to reach a subtree's site other than over the link that leads to it now.
  struct Alternates {
    RouteSpan subtree;
    absl::InlinedVector<const WeightedPath*, 8> paths;
    double total_spare_bps = 0;
    Duration lowest_cost = Duration::max();
  };

  /// Returns the new tree, or nothing if the current one stays.
  std::optional<RouteTree> review_with_herd_control(const Review& review);

  TreeCondition inspect_tree(const Review& review);
  bool must_leave_link(const Review& review, SiteId parent, size_t index);
  /// Returns the displaced destinations that move to their best path now.
  SiteSet select_returning(const Review& review, const SiteSet& displaced_destinations);
  /// Returns the current tree with each link that the stream must leave replaced.
  TreeBuilder repair_tree(const Review& review);
  void move_subtree(const Review& review, RouteSpan subtree, TreeBuilder& builder);
  void add_destination(const Review& review, SiteId destination, TreeBuilder& builder);
  Alternates find_alternates(const Review& review, RouteSpan subtree);
  Alternates find_direct_alternates(const Review& review, RouteSpan subtree);
  const SitePath* select_alternate(const Review& review, const Alternates& alternates);
  void override_late_paths(const Review& review, TreeBuilder& builder) const;
  /// Draws whether the stream takes the best path to `destination` in this review.
  [[nodiscard]] bool may_leave_late_path(const Review& review, SiteId destination) const;

  void record_frame(Placement::State& state, size_t frame_bytes, TimePoint now);
  void commit_tree(const Review& review, RouteTree tree);
  bool apply_shedding(Placement& placement, const StreamDemand& demand);

  /// The least spare capacity on `path`, less what this node has just placed there.
  [[nodiscard]] double get_spare_bps(std::span<const SiteId> path) const;
  [[nodiscard]] SitePath get_best_path(SiteId site) const;
  /// A number in [0, 1) that is fixed for a stream and a `purpose` until its next rebalance.
  [[nodiscard]] double draw_number(const Review& review, uint64_t purpose) const;
  void refresh_caches(TimePoint now);

  const RouterConfig& config_;
  const NetworkGraph& graph_;
  const NetworkView& view_;
  uint64_t seed_;
  uint64_t graph_version_ = 0;
  std::map<SiteId, std::vector<WeightedPath>> splits_;
  /// By edge index: load that was placed too recently for advertisements to show it.
  std::vector<double> pending_load_bps_;
  /// Of the streams ingested here.
  std::optional<Ewma> mean_rate_bps_;
  PriorityHistogram priority_histogram_;
  /// Of `pending_load_bps_` and `priority_histogram_`.
  TimePoint decay_time_;
  std::map<uint32_t, uint64_t> path_change_histogram_;
  uint64_t path_change_count_ = 0;
  uint64_t shed_count_ = 0;
};

}  // namespace zephyr
