#include "routing/detour_planner.h"

#include <algorithm>
#include <cmath>

namespace zephyr {
namespace {

/// Beyond this the detour cache is emptied. An exclusion counts as one entry for each site.
constexpr size_t max_cache_entry_count = 32'768;

/// The plain hash of a stream selects its owner in each site. With it, one node of each site on
/// a detour would forward all of that detour's traffic.
constexpr uint64_t detour_salt = 0x9e3779b97f4a7c15;

/// A storage message leaves the best path only for this gain, since a longer one costs more links.
constexpr Duration min_transfer_time_gain = 100ms;

/// Links drop older storage messages.
constexpr Duration max_storage_backlog = 1s;
/// The usual interval between segments. A shorter backlog is a burst that fits the link on average.
constexpr Duration max_storage_burst_duration = 2s;

Duration compute_sending_time(double size_bytes, double spare_bps) {
  constexpr double min_spare_bps = 1e3;
  return from_seconds(8 * size_bytes / std::max(spare_bps, min_spare_bps));
}

/// For a typical segment of 1 MB.
Duration estimate_transfer_time(const PathTotals& totals, double spare_bps) {
  constexpr double segment_bytes = 1e6;
  return totals.cost + compute_sending_time(segment_bytes, spare_bps);
}

Duration get_longest_backlog(RouteSpan path, const StorageBacklogs& backlogs, TimePoint now) {
  TimePoint end_time = now;
  visit_tree_edges(path, [&](SiteId parent, size_t index) {
    if (const auto backlog = backlogs.find({parent, path[index].site});
        backlog != backlogs.end() &&
        backlog->second.end_time - backlog->second.start_time > max_storage_burst_duration) {
      end_time = std::max(end_time, backlog->second.end_time);
    }
    return true;
  });
  return end_time - now;
}

bool has_advertised_backlog(const NetworkGraph& graph, RouteSpan path) {
  bool has_backlog = false;
  visit_tree_edges(path, [&](SiteId parent, size_t index) {
    has_backlog |= graph.find_edge(parent, path[index].site)->state.has_storage_backlog;
    return true;
  });
  return has_backlog;
}

}  // namespace

bool DetourPlanner::Exclusion::is_excluded(const GraphEdge& edge) const {
  return std::ranges::any_of(links, [&](const DirectedLink& link) {
    return std::minmax(link.from, link.to) == std::minmax(edge.from, edge.to);
  });
}

RouteSpan DetourPlanner::find_detour(const SiteSet& destinations,
                                     std::span<const DirectedLink> excluded_links,
                                     uint64_t flow_hash, Duration time_left) {
  drop_stale_caches();
  Exclusion& exclusion = get_exclusion(excluded_links);
  const auto [entry, is_new] = exclusion.options.try_emplace(destinations);
  if (is_new) {
    ++cache_entry_count_;
    entry->second = compute_options(exclusion, destinations);
  }
  const std::vector<DetourOption>& options = entry->second;
  if (options.empty()) {
    return {};
  }
  absl::InlinedVector<double, 12> weights;
  for (const DetourOption& option : options) {
    weights.push_back(option.delay <= time_left ? option.weight : 0);
  }
  if (const auto index =
          select_weighted_index(weights, to_unit_interval(flow_hash ^ detour_salt))) {
    return options[*index].tree;
  }
  return std::ranges::min_element(options, {}, &DetourOption::delay)->tree;
}

bool DetourPlanner::has_detour_capacity(SiteId neighbor) {
  drop_stale_caches();
  const DirectedLink link{graph_.get_local_site(), neighbor};
  Exclusion& exclusion = get_exclusion({&link, 1});
  return !get_paths(exclusion, Search::around_links).is_reachable(neighbor) ||
         can_carry_demand(
             to_route_tree(get_paths(exclusion, Search::around_links).get_path(neighbor)),
             exclusion);
}

bool DetourPlanner::has_spare_capacity_for(SiteId neighbor, uint64_t flow_hash) {
  drop_stale_caches();
  const DirectedLink link{graph_.get_local_site(), neighbor};
  Exclusion& exclusion = get_exclusion({&link, 1});
  double spare_bps = 0;
  for (const WeightedPath& entry : get_split(exclusion, neighbor)) {
    spare_bps += entry.spare_bps;
  }
  return to_unit_interval(mix_bits(flow_hash)) * exclusion.demand_bps < spare_bps;
}

bool DetourPlanner::can_carry_demand(RouteSpan tree, const Exclusion& exclusion) const {
  bool has_capacity = true;
  visit_tree_edges(tree, [&](SiteId parent, size_t index) {
    has_capacity &= graph_.find_edge(parent, tree[index].site)->spare_bps >=
                    split_headroom_factor * exclusion.demand_bps;
    return has_capacity;
  });
  return has_capacity;
}

RouteSpan DetourPlanner::find_path(SiteId destination, size_t path_index) {
  drop_stale_caches();
  const auto [entry, is_new] = message_paths_.try_emplace(std::pair(destination, path_index));
  if (is_new && graph_.get_reachable_sites().contains(destination)) {
    const SitePath path = graph_.get_best_paths(destination).get_path(destination);
    entry->second = path_index == 0 ? to_route_tree(path) : compute_second_path(path);
  }
  return entry->second;
}

RouteSpan DetourPlanner::find_storage_path(SiteId destination, size_t size_bytes,
                                           StorageBacklogs& backlogs, TimePoint now) {
  RouteSpan path = find_path(destination, 0);
  if (path.empty()) {
    return path;
  }
  PathTotals totals;
  double spare_bps = HUGE_VAL;
  visit_tree_edges(path, [&](SiteId parent, size_t index) {
    const GraphEdge& edge = *graph_.find_edge(parent, path[index].site);
    totals = totals + edge;
    spare_bps = std::min(spare_bps, edge.spare_bps);
    return true;
  });
  Duration min_time =
      estimate_transfer_time(totals, spare_bps) + get_longest_backlog(path, backlogs, now);
  // An advertised backlog divides the messages in proportion to the spare capacities. So the best
  // path stays in use, and the alternate is no fuller.
  const bool has_backlog = has_advertised_backlog(graph_, path);
  const double draw = to_unit_interval(static_cast<uint64_t>(now.time_since_epoch().count()));
  if (has_backlog || min_time > totals.cost + min_transfer_time_gain) {
    for (const StoragePath& alternate : get_storage_alternates(destination)) {
      const bool takes_excess = has_backlog &&
                                draw * (alternate.spare_bps + spare_bps) < alternate.spare_bps &&
                                !has_advertised_backlog(graph_, alternate.tree);
      if (const Duration time = alternate.transfer_time -
                                (takes_excess ? max_storage_backlog : 0s) +
                                get_longest_backlog(alternate.tree, backlogs, now);
          time < min_time) {
        min_time = time;
        path = alternate.tree;
      }
    }
  }
  visit_tree_edges(path, [&](SiteId parent, size_t index) {
    const GraphEdge& edge = *graph_.find_edge(parent, path[index].site);
    auto& [start_time, end_time] = backlogs[{edge.from, edge.to}];
    start_time = end_time < now ? now : start_time;
    end_time = std::min(std::max(end_time, now) + compute_sending_time(size_bytes, edge.spare_bps),
                        now + max_storage_backlog);
    return true;
  });
  return path;
}

const std::vector<DetourPlanner::StoragePath>& DetourPlanner::get_storage_alternates(
    SiteId destination) {
  const auto [paths, is_new] = storage_paths_.try_emplace(destination);
  if (is_new) {
    for (const WeightedPath& entry :
         split_spare_capacity(graph_, destination, [](const GraphEdge&) { return true; })) {
      if (entry.totals.delay <= relay_frame_deadline) {
        paths->second.push_back(
            {to_route_tree(entry.path),
             estimate_transfer_time(entry.totals, entry.spare_bps) + min_transfer_time_gain,
             entry.spare_bps});
      }
    }
  }
  return paths->second;
}

void DetourPlanner::drop_stale_caches() {
  if (graph_version_ != graph_.get_version() || cache_entry_count_ > max_cache_entry_count) {
    graph_version_ = graph_.get_version();
    exclusions_.clear();
    cache_entry_count_ = 0;
    message_paths_.clear();
    storage_paths_.clear();
  }
}

DetourPlanner::Exclusion& DetourPlanner::get_exclusion(
    std::span<const DirectedLink> excluded_links) {
  const auto [entry, is_new] =
      exclusions_.try_emplace(LinkList(excluded_links.begin(), excluded_links.end()));
  Exclusion& exclusion = entry->second;
  if (!is_new) {
    return exclusion;
  }
  cache_entry_count_ += graph_.get_reachable_sites().size();
  exclusion.links = entry->first;
  for (const DirectedLink& link : exclusion.links) {
    if (link.to != graph_.get_local_site()) {
      (exclusion.suspected_sites.contains(link.to) ? exclusion.failed_sites
                                                   : exclusion.suspected_sites)
          .insert(link.to);
    }
    if (const GraphEdge* edge = graph_.find_edge(link.from, link.to)) {
      exclusion.demand_bps = std::max(exclusion.demand_bps, edge->peak_load_bps);
    }
  }
  return exclusion;
}

const ShortestPaths& DetourPlanner::get_paths(Exclusion& exclusion, Search search) const {
  std::optional<ShortestPaths>& paths = exclusion.searches[std::to_underlying(search)];
  if (!paths) {
    const SiteSet non_transit_sites = search == Search::around_sites ? exclusion.suspected_sites
                                      : search == Search::fastest    ? exclusion.failed_sites
                                                                     : SiteSet{};
    paths = graph_.compute_shortest_paths([&](const GraphEdge& edge) {
      return exclusion.is_excluded(edge) || non_transit_sites.contains(edge.from)
                 ? std::nullopt
                 : std::optional(search == Search::fastest ? edge.state.delay : edge.cost);
    });
  }
  return *paths;
}

std::vector<DetourPlanner::DetourOption> DetourPlanner::compute_options(
    Exclusion& exclusion, const SiteSet& destinations) {
  const SiteSet reachable =
      destinations & get_paths(exclusion, Search::around_links).get_reachable_sites();
  if (reachable.empty()) {
    return {};
  }
  const TreeBuilder empty_tree(graph_.get_local_site());
  DetourOption preferred = complete_option(empty_tree, get_paths(exclusion, Search::around_sites),
                                           exclusion, reachable, 1);
  std::vector<DetourOption> options;
  if (!can_carry_demand(preferred.tree, exclusion)) {
    options = compute_split_options(exclusion, reachable);
  }
  if (options.empty()) {
    options.push_back(std::move(preferred));
  }
  options.push_back(
      complete_option(empty_tree, get_paths(exclusion, Search::fastest), exclusion, reachable, 0));
  return options;
}

std::vector<DetourPlanner::DetourOption> DetourPlanner::compute_split_options(
    Exclusion& exclusion, const SiteSet& destinations) {
  const SiteSet remote_sites = destinations - SiteSet{graph_.get_local_site()};
  if (remote_sites.empty()) {
    return {};
  }
  const ShortestPaths& paths = get_paths(
      exclusion, exclusion.failed_sites.empty() ? Search::around_links : Search::around_sites);
  const SiteSet candidates = remote_sites - exclusion.failed_sites;
  SiteId target = std::ranges::min(candidates.empty() ? remote_sites : candidates, {},
                                   [&](SiteId site) { return paths.get_vertex(site).cost; });
  if (paths.is_reachable(target)) {
    // Where the best detour rejoins the old route, the links beyond already carry this traffic.
    const SitePath path = paths.get_path(target);
    const auto* junction = std::ranges::find_if(
        path, [&](SiteId site) { return exclusion.suspected_sites.contains(site); });
    target = junction != path.end() ? *junction : target;
  }
  std::vector<DetourOption> options;
  double total_spare_bps = 0;
  for (const WeightedPath& entry : get_split(exclusion, target)) {
    TreeBuilder builder(graph_.get_local_site());
    builder.extend_along(entry.path);
    options.push_back(complete_option(builder, paths, exclusion, destinations, entry.spare_bps));
    total_spare_bps += entry.spare_bps;
    if (total_spare_bps >= split_headroom_factor * exclusion.demand_bps) {
      break;
    }
  }
  return options;
}

const std::vector<WeightedPath>& DetourPlanner::get_split(Exclusion& exclusion, SiteId target) {
  const auto [split, is_new] = exclusion.splits.try_emplace(target);
  if (is_new) {
    split->second = split_spare_capacity(graph_, target, [&](const GraphEdge& edge) {
      return !exclusion.is_excluded(edge) && !exclusion.failed_sites.contains(edge.from);
    });
  }
  return split->second;
}

DetourPlanner::DetourOption DetourPlanner::complete_option(TreeBuilder builder,
                                                           const ShortestPaths& paths,
                                                           Exclusion& exclusion,
                                                           const SiteSet& destinations,
                                                           double weight) const {
  for (const SiteId site : destinations& paths.get_reachable_sites()) {
    builder.extend_along(paths.get_path(site));
  }
  for (const SiteId site : destinations - paths.get_reachable_sites()) {
    builder.extend_along(get_paths(exclusion, Search::around_links).get_path(site));
  }
  DetourOption option{.tree = builder.build_tree(destinations), .weight = weight};
  option.delay = compute_tree_delay(graph_, option.tree);
  return option;
}

RouteTree DetourPlanner::compute_second_path(const SitePath& first_path) {
  if (first_path.size() < 2) {
    return {};
  }
  const DirectedLink first_hop{first_path[0], first_path[1]};
  Exclusion& exclusion = get_exclusion({&first_hop, 1});
  for (const Search search : {Search::around_sites, Search::around_links}) {
    if (const ShortestPaths& paths = get_paths(exclusion, search);
        paths.is_reachable(first_path.back())) {
      return to_route_tree(paths.get_path(first_path.back()));
    }
  }
  return {};
}

}  // namespace zephyr
