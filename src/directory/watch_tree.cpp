#include "directory/watch_tree.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <queue>

#include "base/site_set.h"

namespace zephyr {
namespace {

/// Exceeds any path, so that a delayed site is a parent only if there is no other.
constexpr Duration avoided_site_delay = 1s;

/// Orders by (delay to the root, site, proposed parent) in one comparison.
struct TreeCandidate {
  TreeCandidate(Duration distance, SiteId site, SiteId parent)
      : key(static_cast<uint64_t>(distance.count()) << 16 |
            uint64_t{std::to_underlying(site)} << 8 | std::to_underlying(parent)) {}

  [[nodiscard]] Duration get_distance() const { return Duration{key >> 16}; }
  [[nodiscard]] SiteId get_site() const { return static_cast<SiteId>(key >> 8 & 0xff); }
  [[nodiscard]] SiteId get_parent() const { return static_cast<SiteId>(key & 0xff); }
  auto operator<=>(const TreeCandidate&) const = default;

  uint64_t key;
};

}  // namespace

SiteGraph::SiteGraph(std::span<const WorkingLink> links) : neighbors_(2 * links.size()) {
  for (const WorkingLink& link : links) {
    ++offsets_[std::to_underlying(link.first) + 1U];
    ++offsets_[std::to_underlying(link.second) + 1U];
  }
  site_count_ = offsets_.size() - std::ranges::count(offsets_, 0);
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  auto next_indexes = offsets_;
  for (const WorkingLink& link : links) {
    neighbors_[next_indexes[std::to_underlying(link.first)]++] = {link.second, link.base_delay};
    neighbors_[next_indexes[std::to_underlying(link.second)]++] = {link.first, link.base_delay};
  }
}

SiteGraph build_site_graph(const NetworkView& view) {
  std::vector<WorkingLink> links = view.list_working_links();
  const auto is_avoided = [&](SiteId site) {
    return std::ranges::all_of(
               view.get_live_nodes(site),
               [&](NodeIndex index) { return view.is_avoided_by_directory({site, index}); }) &&
           !view.get_live_nodes(site).empty();
  };
  for (WorkingLink& link : links) {
    link.base_delay += is_avoided(link.first) || is_avoided(link.second) ? avoided_site_delay : 0us;
  }
  return SiteGraph(links);
}

WatchTree::WatchTree(const SiteGraph& graph, SiteId root) {
  // Dijkstra's algorithm.
  std::priority_queue<TreeCandidate, absl::InlinedVector<TreeCandidate, 512>, std::greater<>>
      candidates;
  // In the order of attachment, each with the distance at which it was attached.
  absl::InlinedVector<TreeCandidate, max_site_count> members;
  SiteSet attached;
  const auto attach_site = [&](SiteId site, Duration distance) {
    attached.insert(site);
    for (const auto& [neighbor, delay] : graph.get_neighbors(site)) {
      if (!attached.contains(neighbor)) {
        candidates.emplace(distance + delay, neighbor, site);
      }
    }
  };

  attach_site(root, Duration::zero());
  while (!candidates.empty() && members.size() + 1 < graph.get_site_count()) {
    const TreeCandidate candidate = candidates.top();
    candidates.pop();
    const SiteId site = candidate.get_site();
    const SiteId parent = candidate.get_parent();
    if (attached.contains(site)) {
      continue;
    }
    if (get_child_count(parent) < max_child_count) {
      vertices_[std::to_underlying(site)].parent = parent;
      ++vertices_[std::to_underlying(parent)].child_count;
      members.push_back(candidate);
      attach_site(site, candidate.get_distance());
      continue;
    }
    // Messages can travel between any two sites, so a sibling serves as the parent at the price
    // of a round trip to it. A path through a linked site with room usually wins.
    for (const TreeCandidate& sibling : members) {
      if (sibling.get_parent() == parent) {
        const auto links = graph.get_neighbors(sibling.get_site());
        const auto link = std::ranges::find(links, parent, &SiteGraph::Neighbor::site);
        const Duration delay = link != links.end() ? link->base_delay : sibling.get_distance();
        candidates.emplace(candidate.get_distance() + 2 * delay, site, sibling.get_site());
      }
    }
  }
}

}  // namespace zephyr
