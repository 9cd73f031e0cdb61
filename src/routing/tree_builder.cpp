#include "routing/tree_builder.h"

#include <algorithm>
#include <cassert>

namespace zephyr {
namespace {

/// `(parent, child)` pairs in ascending order.
using ChildList = absl::InlinedVector<std::pair<SiteId, SiteId>, 16>;

void append_subtree(const ChildList& children, const SiteSet& destinations, SiteId site,
                    uint8_t depth, RouteTree& tree) {
  tree.push_back({site, depth, destinations.contains(site)});
  if (depth == max_route_depth) {
    return;
  }
  for (const auto* child = std::ranges::lower_bound(children, std::pair(site, SiteId{}));
       child != children.end() && child->first == site; ++child) {
    append_subtree(children, destinations, child->second, depth + 1, tree);
  }
}

}  // namespace

void TreeBuilder::add_site(SiteId parent, SiteId site) {
  assert(contains(parent));
  if (!contains(site)) {
    members_.insert(site);
    parents_[std::to_underlying(site)] = parent;
  }
}

void TreeBuilder::add_subtree(RouteSpan subtree) {
  visit_tree_edges(subtree, [&](SiteId parent, size_t index) {
    add_site(parent, subtree[index].site);
    return true;
  });
}

std::span<const SiteId> TreeBuilder::get_extension(const SitePath& path) const {
  assert(path.front() == root_);
  size_t start = path.size() - 1;
  while (!contains(path[start])) {
    --start;
  }
  return std::span(path).subspan(start);
}

void TreeBuilder::extend_along(const SitePath& path) {
  const std::span<const SiteId> extension = get_extension(path);
  for (size_t index = 1; index < extension.size(); ++index) {
    add_site(extension[index - 1], extension[index]);
  }
}

void TreeBuilder::override_along(const SitePath& path) {
  assert(path.front() == root_);
  for (size_t index = 1; index < path.size(); ++index) {
    members_.insert(path[index]);
    parents_[std::to_underlying(path[index])] = path[index - 1];
  }
}

SitePath TreeBuilder::get_path(SiteId site) const {
  assert(contains(site));
  SitePath path{site};
  while (path.back() != root_) {
    path.push_back(parents_[std::to_underlying(path.back())]);
  }
  std::ranges::reverse(path);
  return path;
}

RouteTree TreeBuilder::build_tree(const SiteSet& destinations) const {
  ChildList children;
  SiteSet used_sites{root_};
  for (SiteId site : destinations& members_) {
    for (; !used_sites.contains(site); site = parents_[std::to_underlying(site)]) {
      used_sites.insert(site);
      children.emplace_back(parents_[std::to_underlying(site)], site);
    }
  }
  std::ranges::sort(children);
  RouteTree tree;
  append_subtree(children, destinations, root_, 0, tree);
  return tree;
}

RouteTree to_route_tree(const SitePath& path) {
  TreeBuilder builder(path.front());
  builder.override_along(path);
  return builder.build_tree({path.back()});
}

PathTotals sum_path(const NetworkGraph& graph, std::span<const SiteId> path) {
  PathTotals totals;
  for (size_t index = 1; index < path.size(); ++index) {
    totals = totals + *graph.find_edge(path[index - 1], path[index]);
  }
  return totals;
}

Duration compute_tree_delay(const NetworkGraph& graph, RouteSpan tree) {
  Duration delay{};
  visit_children(tree, [&](RouteSpan subtree) {
    const GraphEdge* edge = graph.find_edge(tree.front().site, subtree.front().site);
    delay = std::max(delay, (edge != nullptr ? edge->state.delay : Duration{}) +
                                compute_tree_delay(graph, subtree));
  });
  return delay;
}

}  // namespace zephyr
