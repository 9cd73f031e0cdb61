#include "site/ownership.h"

#include <algorithm>

namespace zephyr {
namespace {

/// Indexes pair when they are equal or adjacent modulo the size of the smaller site.
bool is_partner(size_t first_index, size_t second_index, size_t smaller_size) {
  const size_t distance =
      (first_index % smaller_size + smaller_size - second_index % smaller_size) % smaller_size;
  return distance <= 1 || distance == smaller_size - 1;
}

}  // namespace

std::optional<NodeIndex> select_owner(std::span<const NodeIndex> live_nodes, StreamId stream) {
  if (live_nodes.empty()) {
    return std::nullopt;
  }
  constexpr uint64_t golden_ratio = 0x9e3779b97f4a7c15;
  return std::ranges::max(live_nodes, {}, [stream](NodeIndex index) {
    return mix_bits(std::to_underlying(stream) + (index + uint64_t{1}) * golden_ratio);
  });
}

std::vector<NodeId> select_monitored_peers(const Topology& topology, NodeId node) {
  const size_t local_size = topology.find_site(node.site)->nodes.size();
  std::vector<NodeId> peers;
  for (const SiteSpec& site : topology.sites) {
    const bool is_local = site.id == node.site;
    if (!is_local && topology.find_link(node.site, site.id) == nullptr) {
      continue;
    }
    for (size_t index = 0; index < site.nodes.size(); ++index) {
      if (is_local ? index != node.index
                   : is_partner(node.index, index, std::min(local_size, site.nodes.size()))) {
        peers.push_back({site.id, static_cast<NodeIndex>(index)});
      }
    }
  }
  std::ranges::sort(peers);
  return peers;
}

}  // namespace zephyr
