#include "directory/watch_tree.h"

#include <algorithm>
#include <map>
#include <queue>
#include <tuple>

#include "base/site_set.h"

namespace zephyr {

SiteGraph build_site_graph(const NetworkView& view) {
  SiteGraph graph(max_site_count + 1);
  for (const WorkingLink& link : view.list_working_links()) {
    graph[std::to_underlying(link.first)].emplace_back(link.second, link.base_delay);
    graph[std::to_underlying(link.second)].emplace_back(link.first, link.base_delay);
  }
  return graph;
}

WatchTree::WatchTree(const SiteGraph& graph, SiteId root) {
  // Dijkstra's algorithm over (delay to the root, site, proposed parent).
  using Candidate = std::tuple<Duration, SiteId, SiteId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  std::map<SiteId, std::vector<std::pair<SiteId, Duration>>> children;
  SiteSet attached;
  const auto attach_site = [&](SiteId site, Duration distance) {
    attached.insert(site);
    for (const auto& [neighbor, delay] : graph[std::to_underlying(site)]) {
      if (!attached.contains(neighbor)) {
        candidates.emplace(distance + delay, neighbor, site);
      }
    }
  };

  attach_site(root, Duration::zero());
  while (!candidates.empty()) {
    const auto [distance, site, parent] = candidates.top();
    candidates.pop();
    if (attached.contains(site)) {
      continue;
    }
    if (get_child_count(parent) == max_child_count) {
      // Messages can travel between any two sites, so a sibling serves as the parent at the price
      // of a round trip to it. A path through a linked site with room usually wins.
      for (const auto& [sibling, delay] : children[parent]) {
        candidates.emplace(distance + 2 * delay, site, sibling);
      }
      continue;
    }
    vertices_[std::to_underlying(site)].parent = parent;
    ++vertices_[std::to_underlying(parent)].child_count;
    const auto& links = graph[std::to_underlying(site)];
    const auto link = std::ranges::find(links, parent, &std::pair<SiteId, Duration>::first);
    children[parent].emplace_back(site, link != links.end() ? link->second : distance);
    attach_site(site, distance);
  }
}

}  // namespace zephyr
