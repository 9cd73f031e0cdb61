#pragma once

#include <array>

#include "routing/network_graph.h"
#include "wire/route.h"

namespace zephyr {

/// An editable tree of sites, stored as parent pointers.
class TreeBuilder {
 public:
  explicit TreeBuilder(SiteId root) : root_(root), members_{root} {}

  [[nodiscard]] bool contains(SiteId site) const { return members_.contains(site); }

  /// Adds `site` under the member `parent`, unless it is a member already.
  void add_site(SiteId parent, SiteId site);

  /// Adds the entries after the first, which must be a member.
  void add_subtree(RouteSpan subtree);

  /// Returns the part of `path` that `extend_along` would add, starting with its last member.
  [[nodiscard]] std::span<const SiteId> get_extension(const SitePath& path) const;

  /// Reaches the end of `path`, which starts at the root, without changing any member's path.
  void extend_along(const SitePath& path);

  /// Reaches the end of `path` exactly along `path`; members on it move with their subtrees.
  void override_along(const SitePath& path);

  /// These require a member; the root has no parent.
  [[nodiscard]] SiteId get_parent(SiteId site) const { return parents_[std::to_underlying(site)]; }
  [[nodiscard]] SitePath get_path(SiteId site) const;

  /// Returns the tree pruned to the members among `destinations`, with children in id order.
  [[nodiscard]] RouteTree build_tree(const SiteSet& destinations) const;

 private:
  SiteId root_;
  SiteSet members_;
  std::array<SiteId, max_site_count + 1> parents_{};
};

/// Calls `visitor(parent, index)` for each entry of `tree` but the root, in order. The visitor
/// returns false to skip the entry's descendants.
template <typename Visitor>
void visit_tree_edges(RouteSpan tree, Visitor&& visitor) {
  std::array<SiteId, max_site_count + 1> ancestors;
  for (size_t index = 0; index < tree.size();) {
    ancestors[tree[index].depth] = tree[index].site;
    const bool descends = index == 0 || visitor(ancestors[tree[index].depth - 1], index);
    index += descends ? 1 : get_subtree(tree, index).size();
  }
}

/// Returns `path` as a tree whose only destination is the last site.
RouteTree to_route_tree(const SitePath& path);

/// The sums over a sequence of configured links.
struct PathTotals {
  Duration delay{};
  Duration cost{};

  PathTotals operator+(const GraphEdge& edge) const {
    return {delay + edge.state.delay, cost + edge.cost};
  }
};

PathTotals sum_path(const NetworkGraph& graph, std::span<const SiteId> path);

/// Returns the longest delay from the root of `tree` to any of its sites. Links that are no
/// longer configured count as zero.
Duration compute_tree_delay(const NetworkGraph& graph, RouteSpan tree);

}  // namespace zephyr
