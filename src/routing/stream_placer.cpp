#include "routing/stream_placer.h"

#include <algorithm>
#include <cmath>

#include "routing/baseline_placement.h"
#include "routing/stream_shedding.h"

namespace zephyr {
namespace {

/// A stream's rate is averaged over about one keyframe interval.
constexpr Duration rate_window = 2s;

/// A new stream counts with the mean of about this many measured rates until it has its own.
constexpr double mean_rate_sample_count = 8;
/// Before the node has measured any rate, the first frame stands in for it. A keyframe has the size
/// of about this much of its stream.
constexpr Duration first_frame_duration = 250ms;

/// A path is displaced if it costs this much more than the best one; less is measurement noise.
constexpr Duration min_return_gain = 7ms;

/// The shed traffic is unknown, so a shed stream takes new spare capacity with a probability that
/// is safe while that traffic is below four times the link's capacity.
constexpr double shed_move_ratio = 0.25;

/// Until advertisements show its load, a stream sends a new destination this multiple of its rate,
/// since it starts with its history and a requested keyframe.
constexpr double new_destination_load_factor = 2;

/// Late streams also move to a path without room, where the largest audiences then get through.
/// Only this share does at each review, because a delay of all hosts usually ends sooner.
constexpr double min_late_move_probability = 0.05;

/// Path change counts from this value up share one histogram bucket.
constexpr uint32_t max_counted_path_changes = 4096;

TreeBuilder to_builder(SiteId root, RouteSpan tree) {
  TreeBuilder builder(root);
  builder.add_subtree(tree);
  return builder;
}

bool is_path_usable(const NetworkGraph& graph, const SitePath& path) {
  return std::ranges::adjacent_find(path, [&](SiteId from, SiteId to) {
           const GraphEdge* edge = graph.find_edge(from, to);
           return edge == nullptr || !edge->is_usable;
         }) == path.end();
}

bool is_displaced(const PathTotals& current, const ShortestPaths::Vertex& best) {
  // Estimates of equal loss differ by up to a factor of 2, while a longer delay is certain to leave
  // less time for repair. A slower path must therefore be cheaper with its repair cost doubled.
  const Duration loss_margin = best.delay > current.delay ? best.cost - best.delay : Duration{};
  return current.cost > best.cost + min_return_gain + loss_margin;
}

bool has_edge(RouteSpan tree, SiteId from, SiteId to) {
  bool is_found = false;
  visit_tree_edges(tree, [&](SiteId parent, size_t index) {
    is_found |= parent == from && tree[index].site == to;
    return !is_found;
  });
  return is_found;
}

}  // namespace

StreamPlacer::StreamPlacer(const RouterConfig& config, const NetworkGraph& graph,
                           const NetworkView& view, uint64_t seed)
    : config_(config), graph_(graph), view_(view), seed_(seed) {}

double StreamPlacer::get_rate_bps(const Placement::State& state) {
  return std::max<double>(state.rate_bps, 8.0 * state.rate_window_bytes / to_seconds(rate_window));
}

void StreamPlacer::record_frame(Placement::State& state, size_t frame_bytes, TimePoint now) {
  if (state.graph_version == 0) {
    state.rate_window_start = now;
    state.rate_bps = static_cast<float>(mean_rate_bps_ ? mean_rate_bps_->get_mean()
                                                       : 8.0 * static_cast<double>(frame_bytes) /
                                                             to_seconds(first_frame_duration));
  }
  if (const Duration elapsed = now - state.rate_window_start; elapsed >= rate_window) {
    state.rate_bps = static_cast<float>(8.0 * state.rate_window_bytes / to_seconds(elapsed));
    state.rate_window_start = now;
    state.rate_window_bytes = 0;
    mean_rate_bps_ = mean_rate_bps_.value_or(Ewma(state.rate_bps));
    mean_rate_bps_->add_sample(state.rate_bps, 1 / mean_rate_sample_count);
  }
  state.rate_window_bytes += frame_bytes;
}

bool StreamPlacer::place_frame(Placement& placement, const StreamDemand& demand, size_t frame_bytes,
                               TimePoint now) {
  Placement::State& state = placement.state;
  record_frame(state, frame_bytes, now);
  const bool is_new = state.graph_version == 0;
  const bool is_rebalance = !is_new && now >= state.next_rebalance;
  if (state.graph_version == graph_.get_version() && state.destinations == demand.destinations &&
      !is_rebalance) {
    return false;
  }
  refresh_caches(now);
  const Review review{state,
                      demand.stream,
                      demand.audience,
                      demand.destinations & graph_.get_reachable_sites(),
                      is_rebalance,
                      now,
                      !placement.shed_destinations.empty()};
  if (is_new || is_rebalance) {
    // The random first interval keeps streams that start together from deciding together.
    const double scale = is_new ? 1 + draw_number(review, phase_draw) : 1;
    state.next_rebalance = now + from_seconds(scale * to_seconds(config_.rebalance_interval));
  }
  std::optional<RouteTree> tree =
      config_.placement_policy == PlacementPolicy::full
          ? review_with_herd_control(review)
          : build_baseline_tree(graph_, config_.placement_policy, state, review.destinations, now);
  if (tree) {
    commit_tree(review, std::move(*tree));
  }
  if (is_rebalance && state.full_tree.size() > 1) {
    priority_histogram_.add_load(
        compute_shed_priority(demand.stream, demand.audience),
        get_rate_bps(state) * static_cast<double>(state.full_tree.size() - 1) *
            to_seconds(config_.rebalance_interval) / to_seconds(rate_window));
  }
  state.graph_version = graph_.get_version();
  state.destinations = demand.destinations;
  return apply_shedding(placement, demand);
}

const PriorityHistogram& StreamPlacer::update_priority_histogram(TimePoint now) {
  refresh_caches(now);
  return priority_histogram_;
}

void StreamPlacer::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("routing_path_changes_total", "Path changes of streams ingested here.",
                   path_change_count_);
  sink.add_counter("routing_shed_streams_total",
                   "Times that overload removed destinations from a stream ingested here.",
                   shed_count_);
}

std::optional<RouteTree> StreamPlacer::review_with_herd_control(const Review& review) {
  const TreeCondition condition = inspect_tree(review);
  const SiteSet returning = select_returning(review, condition.displaced_destinations);
  if (!review.state.full_tree.empty() && !condition.must_leave_link && returning.empty() &&
      condition.late_destinations.empty() &&
      collect_destinations(review.state.full_tree) == review.destinations) {
    return std::nullopt;
  }
  TreeBuilder builder = repair_tree(review);
  SitePath missing;
  std::ranges::copy_if(review.destinations, std::back_inserter(missing),
                       [&](SiteId site) { return !builder.contains(site); });
  // Nearest first, so that farther destinations share the links of nearer ones.
  std::ranges::sort(missing, {}, [&](SiteId site) {
    return std::pair(graph_.get_best_paths(site).get_vertex(site).cost, site);
  });
  for (const SiteId site : missing) {
    add_destination(review, site, builder);
  }
  for (const SiteId site : returning) {
    builder.override_along(get_best_path(site));
  }
  override_late_paths(review, builder);
  return builder.build_tree(review.destinations);
}

StreamPlacer::TreeCondition StreamPlacer::inspect_tree(const Review& review) {
  const RouteSpan tree = review.state.full_tree;
  TreeCondition condition;
  absl::InlinedVector<PathTotals, 8> totals_by_depth(1);
  visit_tree_edges(tree, [&](SiteId parent, size_t index) {
    if (must_leave_link(review, parent, index)) {
      condition.must_leave_link = true;
      return false;
    }
    const RouteEntry& entry = tree[index];
    totals_by_depth.resize(entry.depth);
    const PathTotals totals = totals_by_depth.back() + *graph_.find_edge(parent, entry.site);
    totals_by_depth.push_back(totals);
    if (review.destinations.contains(entry.site)) {
      const auto& best = graph_.get_best_paths(entry.site).get_vertex(entry.site);
      if (totals.delay > config_.max_path_delay && best.delay <= config_.max_path_delay) {
        if (may_leave_late_path(review, entry.site)) {
          condition.late_destinations.insert(entry.site);
        }
      } else if (is_displaced(totals, best)) {
        condition.displaced_destinations.insert(entry.site);
      }
    }
    return true;
  });
  return condition;
}

bool StreamPlacer::must_leave_link(const Review& review, SiteId parent, size_t index) {
  const RouteSpan tree = review.state.full_tree;
  const GraphEdge* edge = graph_.find_edge(parent, tree[index].site);
  if (edge == nullptr || !edge->is_usable) {
    return true;
  }
  const bool is_below_shed_level =
      edge->state.shed_level > 0 &&
      compute_shed_priority(review.stream, review.audience) < edge->state.shed_level;
  // A stream that this review would shed cannot wait for its next rebalance.
  const bool is_overloaded =
      (review.is_rebalance || (is_below_shed_level && !review.is_shed)) &&
      (edge->get_utilization() > config_.overload_utilization || edge->state.shed_level > 0);
  if (!edge->is_avoided() && !is_overloaded) {
    return false;
  }
  const RouteSpan subtree = get_subtree(tree, index);
  const Alternates alternates = find_alternates(review, subtree);
  if (alternates.paths.empty()) {
    return false;
  }
  const SiteId target = alternates.subtree.front().site;
  const SitePath current_path = to_builder(graph_.get_local_site(), tree).get_path(target);
  if (!is_path_usable(graph_, current_path)) {
    return true;
  }
  const double load_bps = std::max(1.0F, edge->state.load_bps);
  double probability = 0;
  if (edge->is_avoided() &&
      alternates.paths.front()->totals.cost < sum_path(graph_, current_path).cost) {
    // The part of the load that repairs losses does not move with the streams.
    double demand_bps = load_bps * (1 - edge->state.loss_ratio);
    // A delay of the hosts queues many links at once, whose streams compete for the same room.
    if (edge->get_queue_delay() > max_responsive_queue_delay) {
      demand_bps = std::max(demand_bps, graph_.get_displaced_load_bps());
    }
    probability = alternates.total_spare_bps / (demand_bps + 1);
  } else if (is_overloaded && alternates.total_spare_bps >= get_rate_bps(review.state)) {
    const double excess_bps = std::max(-edge->spare_bps, 0.0);
    probability = excess_bps / load_bps *
                  std::min(1.0, alternates.total_spare_bps /
                                    std::max({graph_.get_excess_load_bps(), excess_bps, 1.0}));
    if (is_below_shed_level) {
      probability = alternates.total_spare_bps /
                    (review.is_shed ? edge->state.capacity_bps / shed_move_ratio
                                    : std::max(load_bps, graph_.get_excess_load_bps()));
    }
  }
  return draw_number(review, leave_draw) < probability;
}

SiteSet StreamPlacer::select_returning(const Review& review,
                                       const SiteSet& displaced_destinations) {
  Placement::State& state = review.state;
  if (displaced_destinations.empty()) {
    state.return_countdown = Duration::max();
    return {};
  }
  if (!review.is_rebalance) {
    return {};
  }
  SiteSet eligible;
  for (const SiteId site : displaced_destinations) {
    const SitePath path = get_best_path(site);
    bool has_capacity = true;
    for (size_t hop = 1; hop < path.size() && has_capacity; ++hop) {
      const GraphEdge& edge = *graph_.find_edge(path[hop - 1], path[hop]);
      const double load_bps =
          edge.state.load_bps + pending_load_bps_[edge.index] + get_rate_bps(state);
      has_capacity = (load_bps < config_.return_utilization * edge.state.capacity_bps &&
                      edge.state.shed_level == 0) ||
                     has_edge(state.full_tree, edge.from, edge.to);
    }
    if (has_capacity) {
      eligible.insert(site);
    }
  }
  if (eligible.empty()) {
    return {};
  }
  if (state.return_countdown == Duration::max()) {
    state.return_countdown =
        from_seconds(draw_number(review, return_draw) * to_seconds(config_.return_period));
  }
  state.return_countdown -= config_.rebalance_interval;
  if (state.return_countdown > Duration{}) {
    return {};
  }
  state.return_countdown = Duration::max();
  return eligible;
}

TreeBuilder StreamPlacer::repair_tree(const Review& review) {
  const RouteSpan tree = review.state.full_tree;
  TreeBuilder builder(graph_.get_local_site());
  absl::InlinedVector<RouteSpan, 4> detached_subtrees;
  visit_tree_edges(tree, [&](SiteId parent, size_t index) {
    if (must_leave_link(review, parent, index)) {
      detached_subtrees.push_back(get_subtree(tree, index));
      return false;
    }
    builder.add_site(parent, tree[index].site);
    return true;
  });
  // A branch without destinations must not attract the paths that are added next.
  builder = to_builder(graph_.get_local_site(), builder.build_tree(review.destinations));
  for (const RouteSpan subtree : detached_subtrees) {
    move_subtree(review, subtree, builder);
  }
  return builder;
}

void StreamPlacer::override_late_paths(const Review& review, TreeBuilder& builder) const {
  for (const SiteId site : review.destinations) {
    if (sum_path(graph_, builder.get_path(site)).delay > config_.max_path_delay &&
        graph_.get_best_paths(site).get_vertex(site).delay <= config_.max_path_delay &&
        may_leave_late_path(review, site)) {
      builder.override_along(get_best_path(site));
    }
  }
}

bool StreamPlacer::may_leave_late_path(const Review& review, SiteId destination) const {
  const double demand_bps = graph_.get_displaced_load_bps() + get_rate_bps(review.state) + 1;
  return draw_number(review, leave_draw) <
         std::max(get_spare_bps(get_best_path(destination)) / demand_bps,
                  min_late_move_probability);
}

void StreamPlacer::commit_tree(const Review& review, RouteTree tree) {
  Placement::State& state = review.state;
  if (tree == state.full_tree) {
    return;
  }
  const SiteId root = graph_.get_local_site();
  const TreeBuilder old_tree = to_builder(root, state.full_tree);
  const TreeBuilder new_tree = to_builder(root, tree);
  // Viewers that fail over add a destination to the streams of all nodes of the site at once.
  // Unlike for a moved subtree, no advertisement shows that load beforehand.
  const bool has_new_destination = !(review.destinations - state.destinations).empty();
  const double added_load_bps =
      get_rate_bps(state) *
      (has_new_destination
           ? new_destination_load_factor * static_cast<double>(view_.get_live_nodes(root).size())
           : 1);
  visit_tree_edges(tree, [&](SiteId parent, size_t index) {
    const SiteId site = tree[index].site;
    if (!old_tree.contains(site) || old_tree.get_parent(site) != parent) {
      pending_load_bps_[graph_.find_edge(parent, site)->index] += added_load_bps;
    }
    return true;
  });
  const bool is_path_change = std::ranges::any_of(
      collect_destinations(state.full_tree) & review.destinations,
      [&](SiteId site) { return old_tree.get_path(site) != new_tree.get_path(site); });
  state.full_tree = std::move(tree);
  if (!is_path_change) {
    return;
  }
  ++path_change_count_;
  state.last_path_change = review.now;
  state.return_countdown = Duration::max();
  if (state.path_change_count < max_counted_path_changes) {
    if (state.path_change_count > 0 && --path_change_histogram_[state.path_change_count] == 0) {
      path_change_histogram_.erase(state.path_change_count);
    }
    ++path_change_histogram_[++state.path_change_count];
  }
}

bool StreamPlacer::apply_shedding(Placement& placement, const StreamDemand& demand) {
  const RouteTree& full_tree = placement.state.full_tree;
  const SiteSet shed_destinations = find_shed_destinations(graph_, view_, full_tree, demand);
  if (shed_destinations.empty() && placement.shed_destinations.empty() &&
      placement.tree == full_tree) {
    return false;
  }
  RouteTree tree = to_builder(graph_.get_local_site(), full_tree)
                       .build_tree(collect_destinations(full_tree) - shed_destinations);
  const bool is_changed =
      tree != placement.tree || shed_destinations != placement.shed_destinations;
  shed_count_ += (shed_destinations - placement.shed_destinations).empty() ? 0 : 1;
  placement.tree = std::move(tree);
  placement.shed_destinations = shed_destinations;
  return is_changed;
}

double StreamPlacer::get_spare_bps(std::span<const SiteId> path) const {
  double spare_bps = HUGE_VAL;
  for (size_t hop = 1; hop < path.size(); ++hop) {
    const GraphEdge& edge = *graph_.find_edge(path[hop - 1], path[hop]);
    spare_bps = std::min(
        spare_bps, edge.state.shed_level > 0 ? 0 : edge.spare_bps - pending_load_bps_[edge.index]);
  }
  return spare_bps;
}

SitePath StreamPlacer::get_best_path(SiteId site) const {
  return graph_.get_best_paths(site).get_path(site);
}

double StreamPlacer::draw_number(const Review& review, uint64_t purpose) const {
  const auto round = static_cast<uint64_t>(review.state.next_rebalance.time_since_epoch().count());
  return to_unit_interval(mix_bits(seed_ ^ std::to_underlying(review.stream)) +
                          mix_bits(round * 8 + purpose));
}

void StreamPlacer::refresh_caches(TimePoint now) {
  if (graph_version_ != graph_.get_version()) {
    graph_version_ = graph_.get_version();
    splits_.clear();
  }
  if (pending_load_bps_.size() != graph_.get_edges().size()) {
    pending_load_bps_.assign(graph_.get_edges().size(), 0);
    decay_time_ = now;
  }
  if (const Duration elapsed = now - decay_time_; elapsed >= 20ms) {
    const double decay = std::exp(-to_seconds(elapsed) / to_seconds(config_.rebalance_interval));
    for (double& load_bps : pending_load_bps_) {
      load_bps *= decay;
    }
    priority_histogram_.scale_loads(std::exp(-to_seconds(elapsed) / to_seconds(rate_window)));
    decay_time_ = now;
  }
}

}  // namespace zephyr
