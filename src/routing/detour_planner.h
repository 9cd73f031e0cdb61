#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "routing/path_split.h"

namespace zephyr {

/// The latest period in which one sender's storage messages fill a link's spare capacity.
struct StorageBacklog {
  TimePoint start_time;
  TimePoint end_time = TimePoint::min();
};
using StorageBacklogs = absl::flat_hash_map<std::pair<SiteId, SiteId>, StorageBacklog>;

/// Computes and caches the routes that belong to no stream: detours for local repair and paths for
/// messages. The caches last for one version of the graph.
class DetourPlanner {
 public:
  explicit DetourPlanner(const NetworkGraph& graph) : graph_(graph) {}

  /// Returns a tree from the local site to those of `destinations` that are reachable without
  /// `excluded_links` (in either direction); it is empty if there is none. Paths that fit
  /// `time_left` are split by spare capacity according to `flow_hash`, such as a stream id. Sites
  /// beyond the far end of an excluded link are reached around that whole site where capacity
  /// allows. Valid until the next call on the planner.
  RouteSpan find_detour(const SiteSet& destinations, std::span<const DirectedLink> excluded_links,
                        uint64_t flow_hash, Duration time_left);

  /// False if the best path around the link to `neighbor` cannot take twice that link's load.
  bool has_detour_capacity(SiteId neighbor);

  /// Whether the flow of `flow_hash` is among those that the spare capacity around the link to
  /// `neighbor` can take from that link.
  bool has_spare_capacity_for(SiteId neighbor, uint64_t flow_hash);

  /// Returns the path for a message from the local site to `destination`: the best one for
  /// `path_index` 0, and for 1 the best one with another first hop. Empty if there is none.
  /// Valid until the next call on the planner.
  RouteSpan find_path(SiteId destination, size_t path_index);

  /// The same for a storage message, which gets only the capacity that media leaves. It takes
  /// a longer path whose spare capacity transfers a segment much sooner, behind the `backlogs` of
  /// its links, and adds `size_bytes` to those.
  RouteSpan find_storage_path(SiteId destination, size_t size_bytes, StorageBacklogs& backlogs,
                              TimePoint now);

 private:
  struct DetourOption {
    RouteTree tree;
    Duration delay{};
    /// 0 for an option that is used only if no other fits the time left.
    double weight = 0;
  };

  struct StoragePath {
    RouteTree tree;
    /// Without a backlog. An alternate's includes the gain that it must achieve.
    Duration transfer_time{};
    double spare_bps = 0;
  };

  using LinkList = absl::InlinedVector<DirectedLink, 4>;

  enum class Search : uint8_t { around_sites, around_links, fastest };

  /// The searches for one list of excluded links.
  struct Exclusion {
    LinkList links;
    /// The far ends of `links`.
    SiteSet suspected_sites;
    /// Sites at the end of two of `links`, which have probably failed as a whole.
    SiteSet failed_sites;
    double demand_bps = 0;
    /// By `Search`; computed on demand.
    std::array<std::optional<ShortestPaths>, 3> searches;
    std::map<SiteId, std::vector<WeightedPath>> splits;
    absl::flat_hash_map<SiteSet, std::vector<DetourOption>> options;

    [[nodiscard]] bool is_excluded(const GraphEdge& edge) const;
  };

  void drop_stale_caches();
  Exclusion& get_exclusion(std::span<const DirectedLink> excluded_links);
  const ShortestPaths& get_paths(Exclusion& exclusion, Search search) const;
  std::vector<DetourOption> compute_options(Exclusion& exclusion, const SiteSet& destinations);
  std::vector<DetourOption> compute_split_options(Exclusion& exclusion,
                                                  const SiteSet& destinations);
  const std::vector<WeightedPath>& get_split(Exclusion& exclusion, SiteId target);
  /// Extends `builder` to `destinations` along `paths`, or else around the excluded links only.
  DetourOption complete_option(TreeBuilder builder, const ShortestPaths& paths,
                               Exclusion& exclusion, const SiteSet& destinations,
                               double weight) const;
  [[nodiscard]] bool can_carry_demand(RouteSpan tree, const Exclusion& exclusion) const;
  const std::vector<StoragePath>& get_storage_alternates(SiteId destination);
  RouteTree compute_second_path(const SitePath& first_path);

  const NetworkGraph& graph_;
  uint64_t graph_version_ = 0;
  std::map<LinkList, Exclusion> exclusions_;
  size_t cache_entry_count_ = 0;
  absl::flat_hash_map<std::pair<SiteId, size_t>, RouteTree> message_paths_;
  absl::flat_hash_map<SiteId, std::vector<StoragePath>> storage_paths_;
};

}  // namespace zephyr
