#include "forwarding/path_code_planner.h"

#include <algorithm>

#include "forwarding/frame_orderer.h"
#include "routing/tree_builder.h"

namespace zephyr {
namespace {

/// The orderer waits until the next frame, which is mostly audio 10 ms later, has `max_hold_age`.
constexpr Duration ordering_lead_time = relay_frame_deadline - FrameOrderer::max_hold_age - 10ms;
/// The time left is rounded down to multiples of this, and exceeds each path's delay by as much.
constexpr Duration time_step = 10ms;
/// A path must deliver this long before the deadline, which leaves time for a viewer's last mile,
/// unless it is at most `max_added_delay` slower than the fastest.
constexpr Duration last_mile_time = 125ms;
constexpr Duration max_added_delay = 50ms;
/// Added to each loss ratio when links are ranked, since an idle link reveals its loss slowly.
constexpr double unseen_loss_ratio = 0.01;

/// The ratio of the bursts is more precise, but follows a gradual rise slowly.
double get_loss_ratio(const GraphEdge& edge) {
  const AdvertisedLink& link = edge.state;
  return link.burst_loss_ratio > 0 ? std::clamp(link.burst_loss_ratio, link.loss_ratio / 1.5F, 1.0F)
                                   : link.loss_ratio;
}

double compute_loss_risk(const GraphEdge& edge) {
  return (get_loss_ratio(edge) + unseen_loss_ratio) * to_seconds(edge.state.delay);
}

/// The first entry from `index` on that is a destination or has several children.
size_t find_chain_end(RouteSpan tree, size_t index) {
  while (!tree[index].is_destination && index + 1 < tree.size() &&
         get_subtree(tree, index + 1).size() + 1 == get_subtree(tree, index).size()) {
    ++index;
  }
  return index;
}

PerPath<CodePath> select_paths(std::span<const CodePath> candidates, const CodeTarget& target) {
  Duration max_delay = target.time_left - time_step;
  for (const CodePath& path : candidates) {
    max_delay = std::min(max_delay,
                         std::max(target.time_left - last_mile_time, path.delay + max_added_delay));
  }
  PerPath<CodePath> paths;
  std::ranges::copy_if(candidates, std::back_inserter(paths),
                       [&](const CodePath& path) { return path.delay <= max_delay; });
  PerPath<CodePath> best_paths;
  double best_share = HUGE_VAL;
  for (size_t count = 2; count <= paths.size(); ++count) {
    const std::span subset = std::span(paths).first(count);
    std::ranges::stable_sort(subset, {}, &CodePath::delay);
    const PerPath<double> weights(count, 1.0 / static_cast<double>(count));
    if (const double share = PathCodeModel(subset, weights, target).compute_parity_share();
        share < best_share) {
      best_paths.assign(subset.begin(), subset.end());
      best_share = share;
    }
  }
  return best_paths;
}

}  // namespace

void PathCodePlanner::review_links() {
  const NetworkGraph& graph = routes_->get_graph();
  graph_version_ = graph.get_version();
  has_bursty_link_ = config_.forwarding.enable_path_coding &&
                     std::ranges::any_of(graph.get_edges(), [this](const GraphEdge& edge) {
                       return get_burst_duration(edge) > 0ms;
                     });
}

std::optional<CodedSegment> PathCodePlanner::search_route(RouteSpan subtree, SiteId previous_site,
                                                          Duration time_left, TimePoint now) {
  const NetworkGraph& graph = routes_->get_graph();
  const SiteId local_site = graph.get_local_site();
  std::optional<CodedSegment> segment;
  const auto visit_link = [&](SiteId parent, size_t index) {
    const GraphEdge* const edge = graph.find_edge(parent, subtree[index].site);
    if (!segment && edge != nullptr && get_burst_duration(*edge) > 0ms) {
      const Duration slack =
          time_left - ordering_lead_time - compute_tree_delay(graph, subtree) -
          routes_->find_link_delay(local_site, subtree.front().site).value_or(0ms);
      const double loss_ratio = get_loss_ratio(*edge);
      if (loss_ratio *
              compute_unrepaired_share(loss_ratio, compute_retransmission_delay(*edge), slack) >
          config_.forwarding.path_code_residual_loss) {
        segment =
            plan_segment(subtree, previous_site, {edge->from, edge->to}, index, time_left, now);
      }
    }
    return !segment;
  };
  if (visit_link(local_site, 0)) {
    visit_tree_edges(subtree, visit_link);
  }
  return segment;
}

std::optional<CodedSegment> PathCodePlanner::plan_segment(RouteSpan subtree, SiteId previous_site,
                                                          DirectedLink link, size_t link_end,
                                                          Duration time_left, TimePoint now) {
  // From the end of the unbranched part of the route backward, the decoder moves to each site at
  // which its paths have already met, or before a link that has no alternative.
  std::optional<CodedSegment> segment;
  std::span<const CodePath> paths;
  for (size_t index = find_chain_end(subtree, link_end) + 1; index-- > link_end;) {
    const SiteId site = subtree[index].site;
    if (!std::ranges::all_of(
            paths, [&](const CodePath& path) { return std::ranges::count(path.sites, site); })) {
      continue;
    }
    const Duration lead_time =
        ordering_lead_time + compute_tree_delay(routes_->get_graph(), get_subtree(subtree, index));
    paths = find_paths(site, time_left - lead_time, now);
    segment = paths.empty() ? std::nullopt : std::optional(CodedSegment{index, link, lead_time});
  }
  // If the paths part later, a node there codes the traffic of more sources, on fewer links.
  const bool has_common_first_hop = std::ranges::all_of(
      paths, [&](const CodePath& path) { return path.sites[1] == subtree.front().site; });
  // If one leads back, the previous site had the same paths, and no capacity on them.
  const bool leads_back = std::ranges::any_of(
      paths, [&](const CodePath& path) { return path.sites[1] == previous_site; });
  return has_common_first_hop || leads_back ? std::nullopt : segment;
}

std::span<const CodePath> PathCodePlanner::find_paths(SiteId decoder, Duration time_left,
                                                      TimePoint now) {
  if (now >= cache_expiry_time_ || cached_routes_version_ != routes_->get_version()) {
    cache_expiry_time_ = now + update_interval;
    cached_routes_version_ = routes_->get_version();
    disjoint_paths_.clear();
    selected_paths_.clear();
  }
  const int64_t step_count = std::clamp<Duration>(time_left, 0ms, relay_frame_deadline) / time_step;
  const auto [selected, is_new] = selected_paths_.try_emplace(std::pair(decoder, step_count));
  if (is_new) {
    const auto [candidates, is_new_decoder] = disjoint_paths_.try_emplace(decoder);
    if (is_new_decoder) {
      candidates->second = compute_disjoint_paths(decoder);
    }
    selected->second = select_paths(
        candidates->second, {step_count * time_step, config_.forwarding.path_code_residual_loss});
  }
  return selected->second;
}

PerPath<CodePath> PathCodePlanner::compute_disjoint_paths(SiteId decoder) const {
  const NetworkGraph& graph = routes_->get_graph();
  std::vector<bool> is_taken(graph.get_edges().size());
  const auto can_carry_code = [&](const GraphEdge& edge) {
    return !edge.is_draining && !graph.get_saturated_sites().contains(edge.from);
  };
  const auto get_weight = [&](const GraphEdge& edge) {
    // The reverse direction tells of the receiving site.
    return !is_taken[edge.index] && can_carry_code(edge) &&
                   can_carry_code(*graph.find_edge(edge.to, edge.from))
               ? std::optional(edge.cost)
               : std::nullopt;
  };
  PerPath<CodePath> paths;
  while (paths.size() < max_code_path_count && decoder != graph.get_local_site()) {
    const ShortestPaths search = graph.compute_shortest_paths(get_weight);
    if (!search.is_reachable(decoder)) {
      break;
    }
    CodePath path{.sites = search.get_path(decoder)};
    absl::InlinedVector<const GraphEdge*, 8> edges;
    double max_risk = 0;
    for (size_t index = 1; index < path.sites.size(); ++index) {
      edges.push_back(graph.find_edge(path.sites[index - 1], path.sites[index]));
      max_risk = std::max(max_risk, compute_loss_risk(*edges.back()));
    }
    for (const GraphEdge* const edge : edges) {
      path.delay += edge->state.delay;
      if (2 * compute_loss_risk(*edge) >= max_risk) {
        is_taken[edge->index] = true;
        path.loss_ratio = std::min(path.loss_ratio + get_loss_ratio(*edge), 1.0);
        path.burst_duration = std::max(path.burst_duration, get_burst_duration(*edge));
        path.retransmission_delay =
            std::max(path.retransmission_delay, compute_retransmission_delay(*edge));
      }
    }
    paths.push_back(std::move(path));
  }
  // A link that has been idle looks clean, so a path without known bursts counts as the worst one.
  for (CodePath& path : paths) {
    if (path.burst_duration == 0ms) {
      const CodePath& worst = *std::ranges::max_element(paths, {}, &CodePath::burst_duration);
      path.loss_ratio = std::max(path.loss_ratio, worst.loss_ratio);
      path.burst_duration = worst.burst_duration;
    }
  }
  return paths;
}

Duration PathCodePlanner::get_burst_duration(const GraphEdge& edge) const {
  return std::max(edge.state.burst_duration, config_.forwarding.min_burst_duration);
}

Duration PathCodePlanner::compute_retransmission_delay(const GraphEdge& edge) const {
  return edge.state.delay + edge.state.base_delay + config_.channel.retransmission_margin;
}

}  // namespace zephyr
