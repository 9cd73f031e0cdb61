#include "directory/watch_tree.h"

#include <map>
#include <queue>
#include <tuple>
#include <vector>

#include "base/site_set.h"

namespace zephyr {

WatchTree::WatchTree(const NetworkView& view, SiteId root) {
  std::map<SiteId, std::map<SiteId, Duration>> neighbors;
  for (const WorkingLink& link : view.list_working_links()) {
    neighbors[link.first][link.second] = neighbors[link.second][link.first] = link.base_delay;
  }

  // Dijkstra's algorithm over (delay to the root, site, proposed parent).
  using Candidate = std::tuple<Duration, SiteId, SiteId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  std::map<SiteId, std::vector<std::pair<SiteId, Duration>>> children;
  SiteSet attached;
  const auto attach_site = [&](SiteId site, Duration distance) {
    attached.insert(site);
    for (const auto& [neighbor, delay] : neighbors[site]) {
      candidates.emplace(distance + delay, neighbor, site);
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
    const auto link = neighbors[parent].find(site);
    children[parent].emplace_back(site, link != neighbors[parent].end() ? link->second : distance);
    attach_site(site, distance);
  }
}

}  // namespace zephyr
