#include "routing/network_graph.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <ranges>

namespace zephyr {
namespace {

/// The processing and batching delay of one more relay.
constexpr Duration hop_cost = 2ms;

/// Exceeds the delay of any path that fits the deadline.
constexpr Duration withheld_cost = 1s;

/// See `GraphEdge::has_lost_most_capacity`. A still longer path would make frames late.
constexpr Duration lost_capacity_cost = 100ms;

constexpr Duration peak_load_time_constant = 1s;
constexpr double min_displaced_load_bps = 1e3;

/// A delay that lasts longer is that of a new route, as for a channel's base delay.
constexpr Duration min_delay_lifetime = 5min;

/// Returns whether `edge.min_delay` has changed.
bool update_min_delay(GraphEdge& edge, const AdvertisedLink& state, TimePoint now) {
  const Duration previous_delay = edge.min_delay;
  if (!state.is_up) {
    return false;
  }
  if (edge.min_delay == 0us || state.base_delay <= edge.min_delay ||
      now >= edge.min_delay_time + min_delay_lifetime) {
    edge.min_delay = state.base_delay;
    edge.min_delay_time = now;
  }
  return edge.min_delay != previous_delay;
}

}  // namespace

SitePath ShortestPaths::get_path(SiteId site) const {
  SitePath path{site};
  while (get_vertex(path.back()).parent != path.back()) {
    path.push_back(get_vertex(path.back()).parent);
  }
  std::ranges::reverse(path);
  return path;
}

NetworkGraph::NetworkGraph(const RouterConfig& config, SiteId local_site)
    : config_(config), local_site_(local_site) {}

void NetworkGraph::set_topology(const Topology& topology) {
  const NetworkGraph previous = *this;
  slot_count_ = std::to_underlying(std::ranges::max(topology.sites, {}, &SiteSpec::id).id) + 1U;
  edges_.clear();
  for (const LinkSpec& link : topology.links) {
    for (const auto& [from, to] :
         {std::pair(link.first, link.second), std::pair(link.second, link.first)}) {
      const bool is_drained =
          link.is_drained || (from != local_site_ && topology.find_site(from)->is_drained);
      edges_.push_back({.from = from,
                        .to = to,
                        .is_drained = is_drained,
                        .configured_capacity_bps = static_cast<float>(link.capacity_mbps * 1e6)});
      if (const GraphEdge* const edge = previous.find_edge(from, to)) {
        edges_.back().min_delay = edge->min_delay;
        edges_.back().min_delay_time = edge->min_delay_time;
      }
    }
  }
  std::ranges::sort(edges_, {},
                    [](const GraphEdge& edge) { return std::pair(edge.from, edge.to); });
  std::vector<uint16_t> edge_indexes(slot_count_ * slot_count_, no_edge);
  first_edges_.assign(slot_count_ + 1, 0);
  for (size_t index = 0; index < edges_.size(); ++index) {
    GraphEdge& edge = edges_[index];
    edge.index = static_cast<uint16_t>(index);
    edge_indexes[std::to_underlying(edge.from) * slot_count_ + std::to_underlying(edge.to)] =
        edge.index;
    ++first_edges_[std::to_underlying(edge.from) + 1U];
  }
  std::partial_sum(first_edges_.begin(), first_edges_.end(), first_edges_.begin());
  edge_indexes_ = std::make_shared<const std::vector<uint16_t>>(std::move(edge_indexes));
  has_new_topology_ = true;
}

bool NetworkGraph::set_edge_state(GraphEdge& edge, const AdvertisedLink& state) {
  GraphEdge& reverse = edges_[find_edge(edge.to, edge.from)->index];
  bool has_new_paths = edge.state.delay != state.delay;
  edge.state = state;
  edge.is_withheld_by_sender = state.is_withheld;
  edge.spare_bps = config_.target_utilization * state.capacity_bps - state.load_bps;
  const bool is_usable = edge.state.is_up && reverse.state.is_up;
  for (GraphEdge* direction : {&edge, &reverse}) {
    direction->state.is_withheld = edge.is_withheld_by_sender || reverse.is_withheld_by_sender;
    const Duration cost = compute_cost(*direction);
    has_new_paths |= std::exchange(direction->is_usable, is_usable) != is_usable;
    has_new_paths |= std::exchange(direction->cost, cost) != cost;
  }
  return has_new_paths;
}

void NetworkGraph::decay_peak_loads(TimePoint now) {
  const double decay =
      std::exp(-to_seconds(now - last_update_.value_or(now)) / to_seconds(peak_load_time_constant));
  last_update_ = now;
  for (GraphEdge& edge : edges_) {
    edge.peak_load_bps =
        std::max(decay * edge.peak_load_bps, edge.is_usable ? double{edge.state.load_bps} : 0);
  }
}

void NetworkGraph::apply_advertisements(const AdvertisementMap& advertisements,
                                        const SiteSet& changed_sites, TimePoint now) {
  decay_peak_loads(now);
  bool has_new_paths = std::exchange(has_new_topology_, false);
  bool is_changed = has_new_paths;
  for (const SiteId site : changed_sites) {
    const size_t slot = std::to_underlying(site);
    const Advertisement* advertisement = advertisements.find_advertisement(site);
    if (slot >= slot_count_ || advertisement == nullptr) {
      continue;
    }
    const auto statuses = advertisement->nodes | std::views::values;
    const bool is_saturated = std::ranges::any_of(
        statuses, [](const NodeStatus& status) { return status.shed_level > 0; });
    is_changed |= is_saturated != saturated_sites_.contains(site);
    is_saturated ? saturated_sites_.insert(site) : saturated_sites_.erase(site);
    const bool is_delayed =
        !statuses.empty() && std::ranges::all_of(statuses, &NodeStatus::is_delayed);
    is_delayed ? delayed_sites_.insert(site) : delayed_sites_.erase(site);
    const bool is_site_draining = site != local_site_ && !statuses.empty() &&
                                  std::ranges::all_of(statuses, &NodeStatus::is_draining);
    for (size_t index = first_edges_[slot]; index < first_edges_[slot + 1]; ++index) {
      GraphEdge& edge = edges_[index];
      const auto link = advertisement->links.find(edge.to);
      const AdvertisedLink state =
          link != advertisement->links.end() ? link->second : AdvertisedLink{};
      AdvertisedLink previous = edge.state;
      previous.is_withheld = edge.is_withheld_by_sender;
      const bool is_draining = is_site_draining || edge.is_drained;
      is_changed |= update_min_delay(edge, state, now);
      if (std::exchange(edge.is_draining, is_draining) != is_draining || previous != state) {
        is_changed = true;
        has_new_paths |= set_edge_state(edge, state);
      }
    }
  }
  if (has_new_paths) {
    compute_best_paths();
  }
  // The load of a failed link decays without a change of any advertisement.
  if (is_changed || displaced_load_bps_ > min_displaced_load_bps) {
    sum_loads();
    ++version_;
  }
}

void NetworkGraph::compute_best_paths() {
  cheapest_paths_ = compute_shortest_paths([](const GraphEdge& edge) { return edge.cost; });
  if (std::ranges::any_of(get_reachable_sites(), [&](SiteId site) {
        return cheapest_paths_.get_vertex(site).delay > config_.max_path_delay;
      })) {
    fastest_paths_ =
        compute_shortest_paths([](const GraphEdge& edge) { return edge.state.delay + hop_cost; });
  }
}

ShortestPaths NetworkGraph::compute_shortest_paths(SiteId source, EdgeWeight get_weight) const {
  ShortestPaths paths;
  paths.vertices_.resize(slot_count_);
  paths.vertices_[std::to_underlying(source)] = {.parent = source, .cost = {}};
  using Candidate = std::pair<Duration, SiteId>;
  std::priority_queue<Candidate, absl::InlinedVector<Candidate, max_site_count>, std::greater<>>
      candidates;
  candidates.emplace(Duration{}, source);
  while (!candidates.empty()) {
    const SiteId site = candidates.top().second;
    candidates.pop();
    if (paths.is_reachable(site)) {
      continue;
    }
    paths.reachable_sites_.insert(site);
    const size_t slot = std::to_underlying(site);
    const ShortestPaths::Vertex& origin = paths.vertices_[slot];
    for (size_t index = first_edges_[slot]; index < first_edges_[slot + 1]; ++index) {
      const GraphEdge& edge = edges_[index];
      const std::optional<Duration> weight = edge.is_usable ? get_weight(edge) : std::nullopt;
      ShortestPaths::Vertex& target = paths.vertices_[std::to_underlying(edge.to)];
      if (weight && origin.cost + *weight < target.cost) {
        target = {site, origin.cost + *weight, origin.delay + edge.state.delay};
        candidates.emplace(target.cost, edge.to);
      }
    }
  }
  return paths;
}

Duration NetworkGraph::compute_cost(const GraphEdge& edge) const {
  double loss_ratio = edge.state.loss_ratio;
  if (edge.state.is_lossy) {
    loss_ratio = std::max(loss_ratio, config_.lossy_enter_ratio);
  }
  if (config_.placement_policy != PlacementPolicy::full && edge.get_utilization() > 1) {
    // These policies have no other way to react to overload.
    loss_ratio = std::max(loss_ratio, 1 - 1 / edge.get_utilization());
  }
  // The expected wait for retransmissions. Parity repairs light loss before the target time, so the
  // wait grows faster than the loss, up to one round trip on a lossy link.
  const double relative_loss = loss_ratio / config_.lossy_enter_ratio;
  const double repair_count = relative_loss * std::min(std::sqrt(relative_loss), 1.0);
  const Duration repair_cost = from_seconds(repair_count * to_seconds(2 * edge.state.base_delay));
  return edge.state.delay + hop_cost + repair_cost +
         (edge.has_lost_most_capacity() ? lost_capacity_cost : Duration{}) +
         (edge.state.is_withheld || edge.is_draining ? withheld_cost : Duration{});
}

void NetworkGraph::sum_loads() {
  has_impaired_link_ = false;
  displaced_load_bps_ = 0;
  excess_load_bps_ = 0;
  max_link_load_bps_ = 0;
  for (GraphEdge& edge : edges_) {
    max_link_load_bps_ = std::max<double>(max_link_load_bps_, edge.state.load_bps);
    edge.peak_load_bps =
        std::max<double>(edge.peak_load_bps, edge.is_usable ? edge.state.load_bps : 0);
    if (!get_reachable_sites().contains(edge.from)) {
      continue;
    }
    has_impaired_link_ |= edge.is_usable && (edge.is_impaired() || edge.has_lost_capacity());
    if (!edge.is_usable || edge.is_avoided()) {
      displaced_load_bps_ += edge.peak_load_bps;
    } else if (edge.get_utilization() > config_.overload_utilization) {
      excess_load_bps_ -= edge.spare_bps;
    }
  }
  displaced_load_bps_ += excess_load_bps_;
}

}  // namespace zephyr
