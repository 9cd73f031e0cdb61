#include "site/stream_affinity.h"

#include <algorithm>

#include "site/ownership.h"

namespace zephyr {
namespace {

constexpr size_t max_join_count = 16384;
/// A stream gets one more node for each such fraction of a node's mean load.
constexpr size_t load_fraction_divisor = 5;
/// A smaller sample does not show that a stream is popular.
constexpr size_t min_joins_per_node = 3;

}  // namespace

std::vector<NodeIndex> StreamAffinity::rank_nodes(SiteId site,
                                                  std::span<const NodeIndex> available_nodes,
                                                  size_t configured_node_count, StreamId stream,
                                                  size_t count) {
  const size_t spread_count = compute_spread_count(stream, available_nodes.size());
  std::vector<NodeIndex> nodes = rank_owners(available_nodes, configured_node_count, stream);
  if (nodes.empty()) {
    return nodes;
  }
  const auto chosen = std::ranges::min_element(
      nodes.begin(), nodes.begin() + std::min(spread_count, nodes.size()), {},
      [&](NodeIndex index) { return join_counts_by_node_[{site, index}]; });
  std::rotate(nodes.begin(), chosen, chosen + 1);
  record_join(stream, {site, nodes.front()});
  nodes.resize(std::min(count, nodes.size()));
  return nodes;
}

size_t StreamAffinity::compute_spread_count(StreamId stream, size_t node_count) const {
  const auto entry = join_counts_by_stream_.find(stream);
  if (entry == join_counts_by_stream_.end()) {
    return 1;
  }
  const size_t join_count = entry->second;
  return 1 + std::min(join_count * node_count * load_fraction_divisor / joins_.size(),
                      join_count / min_joins_per_node);
}

void StreamAffinity::record_join(StreamId stream, NodeId node) {
  joins_.emplace_back(stream, node);
  ++join_counts_by_stream_[stream];
  ++join_counts_by_node_[node];
  if (joins_.size() > max_join_count) {
    const auto [oldest_stream, oldest_node] = joins_.front();
    joins_.pop_front();
    --join_counts_by_node_[oldest_node];
    if (--join_counts_by_stream_[oldest_stream] == 0) {
      join_counts_by_stream_.erase(oldest_stream);
    }
  }
}

}  // namespace zephyr
