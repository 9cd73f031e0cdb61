#include "site/ownership.h"

#include <algorithm>
#include <cstdlib>
#include <functional>

namespace zephyr {
namespace {

/// Nodes pair when the centers of their hash ranges, on a circle, are at most the wider range
/// apart. That includes every pair of overlapping ranges.
bool is_partner(int first_index, int first_size, int second_index, int second_size) {
  const int circumference = 2 * first_size * second_size;
  const int distance =
      std::abs((2 * first_index + 1) * second_size - (2 * second_index + 1) * first_size);
  return std::min(distance, circumference - distance) <= 2 * std::max(first_size, second_size);
}

NodeIndex compute_range_index(size_t configured_node_count, StreamId stream) {
  return static_cast<NodeIndex>(
      (mix_bits(std::to_underlying(stream)) >> 32) * configured_node_count >> 32);
}

uint64_t compute_rendezvous_weight(StreamId stream, NodeIndex index) {
  constexpr uint64_t golden_ratio = 0x9e3779b97f4a7c15;
  return mix_bits(std::to_underlying(stream) + (index + uint64_t{1}) * golden_ratio);
}

}  // namespace

std::optional<NodeIndex> select_owner(std::span<const NodeIndex> live_nodes,
                                      size_t configured_node_count, StreamId stream) {
  if (live_nodes.empty()) {
    return std::nullopt;
  }
  const NodeIndex range_index = compute_range_index(configured_node_count, stream);
  if (std::ranges::binary_search(live_nodes, range_index)) {
    return range_index;
  }
  return std::ranges::max(live_nodes, {}, std::bind_front(compute_rendezvous_weight, stream));
}

std::vector<NodeIndex> rank_owners(std::span<const NodeIndex> live_nodes,
                                   size_t configured_node_count, StreamId stream) {
  const NodeIndex range_index = compute_range_index(configured_node_count, stream);
  std::vector<NodeIndex> nodes(live_nodes.begin(), live_nodes.end());
  std::ranges::sort(nodes, std::greater(), [&](NodeIndex index) {
    return std::pair(index == range_index, compute_rendezvous_weight(stream, index));
  });
  return nodes;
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
                   : is_partner(node.index, local_size, index, site.nodes.size())) {
        peers.push_back({site.id, static_cast<NodeIndex>(index)});
      }
    }
  }
  std::ranges::sort(peers);
  return peers;
}

}  // namespace zephyr
