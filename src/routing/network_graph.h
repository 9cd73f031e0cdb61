#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "base/site_set.h"
#include "routing/advertisement.h"
#include "routing/router_config.h"

namespace zephyr {

/// Consecutive sites, both ends included.
using SitePath = absl::InlinedVector<SiteId, 8>;

/// A link or channel with more delay than this above its minimum passes a queue.
inline constexpr Duration max_responsive_queue_delay = 80ms;

/// One direction of a configured link.
struct GraphEdge {
  SiteId from{};
  SiteId to{};
  /// The position in `NetworkGraph::get_edges`.
  uint16_t index = 0;
  /// Both ends advertise the link as up.
  bool is_usable = false;
  /// The sending site's own `AdvertisedLink::is_withheld`.
  bool is_withheld_by_sender = false;
  /// The sending site's values; a link that either end withholds is withheld in both directions.
  AdvertisedLink state;
  /// Every node of `from`, which is not the local site, is about to stop; or `is_drained`.
  bool is_draining = false;
  /// The operator has drained the link, or `from`, which is not the local site.
  bool is_drained = false;
  Duration cost{};
  /// The load of the last second or so: what a failed link carried before it failed.
  double peak_load_bps = 0;
  /// Capacity left below the target utilization; negative above it.
  double spare_bps = 0;
  float configured_capacity_bps = 0;
  /// The lowest advertised base delay of the last minutes; 0 until the link has been up.
  Duration min_delay{};
  /// When the base delay was last at `min_delay`.
  TimePoint min_delay_time;

  [[nodiscard]] Duration get_queue_delay() const { return std::max(state.delay - min_delay, 0us); }
  [[nodiscard]] bool has_lost_capacity() const {
    return state.capacity_bps > 0 && state.capacity_bps < configured_capacity_bps;
  }
  /// The link has under a fifth of its capacity left, which is not worth the frames that each error
  /// of the estimate costs.
  [[nodiscard]] bool has_lost_most_capacity() const {
    return state.capacity_bps > 0 && 5 * state.capacity_bps < configured_capacity_bps;
  }
  /// The link makes frames late, by its loss or its queue.
  [[nodiscard]] bool is_impaired() const {
    return state.is_lossy || get_queue_delay() > max_responsive_queue_delay;
  }
  /// Streams leave the link as far as other paths have spare capacity.
  [[nodiscard]] bool is_avoided() const {
    return is_impaired() || has_lost_most_capacity() || is_draining;
  }
  [[nodiscard]] double get_utilization() const {
    return state.capacity_bps > 0 ? state.load_bps / state.capacity_bps : 0;
  }
};

/// The result of one run of Dijkstra's algorithm.
class ShortestPaths {
 public:
  struct Vertex {
    SiteId parent{};
    Duration cost = Duration::max();
    Duration delay{};
  };

  [[nodiscard]] bool is_reachable(SiteId site) const { return reachable_sites_.contains(site); }
  [[nodiscard]] const SiteSet& get_reachable_sites() const { return reachable_sites_; }

  /// These require a reachable site.
  [[nodiscard]] const Vertex& get_vertex(SiteId site) const {
    return vertices_[std::to_underlying(site)];
  }
  [[nodiscard]] SitePath get_path(SiteId site) const;

 private:
  friend class NetworkGraph;

  std::vector<Vertex> vertices_;
  SiteSet reachable_sites_;
};

/// The configured links with their advertised state and their costs, seen from the local site.
class NetworkGraph {
 public:
  /// Returns an edge's weight, or nothing to leave the edge out.
  using EdgeWeight = absl::FunctionRef<std::optional<Duration>(const GraphEdge&)>;

  NetworkGraph(const RouterConfig& config, SiteId local_site);

  /// Follow it with `apply_advertisements` for all sites.
  void set_topology(const Topology& topology);
  /// Takes the advertisements of `changed_sites`. The version stays if no link differs.
  void apply_advertisements(const AdvertisementMap& advertisements, const SiteSet& changed_sites,
                            TimePoint now);

  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] SiteId get_local_site() const { return local_site_; }
  [[nodiscard]] std::span<const GraphEdge> get_edges() const { return edges_; }

  /// Null unless the link is configured. Constant time.
  [[nodiscard]] const GraphEdge* find_edge(SiteId from, SiteId to) const {
    const size_t row = std::to_underlying(from);
    const size_t column = std::to_underlying(to);
    if (row >= slot_count_ || column >= slot_count_) {
      return nullptr;
    }
    const uint16_t index = (*edge_indexes_)[row * slot_count_ + column];
    return index == no_edge ? nullptr : &edges_[index];
  }

  /// Searches over usable edges, by default from the local site.
  [[nodiscard]] ShortestPaths compute_shortest_paths(SiteId source, EdgeWeight get_weight) const;
  [[nodiscard]] ShortestPaths compute_shortest_paths(EdgeWeight get_weight) const {
    return compute_shortest_paths(local_site_, get_weight);
  }

  [[nodiscard]] const SiteSet& get_reachable_sites() const {
    return cheapest_paths_.get_reachable_sites();
  }

  /// The sites in which a node advertises a shed level.
  [[nodiscard]] const SiteSet& get_saturated_sites() const { return saturated_sites_; }
  /// The sites whose nodes all advertise `NodeStatus::is_delayed`.
  [[nodiscard]] const SiteSet& get_delayed_sites() const { return delayed_sites_; }

  /// Returns the search that holds the best path to a reachable `site`: the cheapest path if it
  /// fits the deadline, and otherwise the fastest.
  [[nodiscard]] const ShortestPaths& get_best_paths(SiteId site) const {
    return cheapest_paths_.get_vertex(site).delay <= config_.max_path_delay ? cheapest_paths_
                                                                            : fastest_paths_;
  }

  /// A usable link is impaired or has lost capacity.
  [[nodiscard]] bool has_impaired_link() const { return has_impaired_link_; }
  /// The traffic that is looking for another path: the recent load of failed and avoided links, and
  /// the excess of overloaded ones.
  [[nodiscard]] double get_displaced_load_bps() const { return displaced_load_bps_; }
  /// The load above the target utilization, summed over overloaded links.
  [[nodiscard]] double get_excess_load_bps() const { return excess_load_bps_; }
  /// The advertised load of the network's busiest link.
  [[nodiscard]] double get_max_link_load_bps() const { return max_link_load_bps_; }

 private:
  static constexpr uint16_t no_edge = UINT16_MAX;

  [[nodiscard]] Duration compute_cost(const GraphEdge& edge) const;
  /// Returns whether an input of the shortest paths has changed.
  bool set_edge_state(GraphEdge& edge, const AdvertisedLink& state);
  void decay_peak_loads(TimePoint now);
  void compute_best_paths();
  void sum_loads();

  const RouterConfig& config_;
  SiteId local_site_;
  uint64_t version_ = 0;
  /// One more than the highest site id.
  size_t slot_count_ = 0;
  /// Sorted by `(from, to)`; the edges of site `n` start at `first_edges_[n]`.
  std::vector<GraphEdge> edges_;
  std::vector<uint16_t> first_edges_;
  /// Shared by the copies of the graph.
  std::shared_ptr<const std::vector<uint16_t>> edge_indexes_;
  bool has_new_topology_ = false;
  SiteSet saturated_sites_;
  SiteSet delayed_sites_;
  ShortestPaths cheapest_paths_;
  ShortestPaths fastest_paths_;
  std::optional<TimePoint> last_update_;
  bool has_impaired_link_ = false;
  double displaced_load_bps_ = 0;
  double excess_load_bps_ = 0;
  double max_link_load_bps_ = 0;
};

}  // namespace zephyr
