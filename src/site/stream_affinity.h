#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "base/ids.h"

namespace zephyr {

/// Sends a stream's clients to the node that receives it anyway, and spreads a popular stream over
/// as few further nodes as balance requires. It judges popularity and load by its own recent
/// choices: if every chooser balances its sample of the joins, the sum is balanced.
class StreamAffinity {
 public:
  /// Returns up to `count` of `available_nodes`, which are ascending, best first, and counts a join
  /// at the first.
  std::vector<NodeIndex> rank_nodes(SiteId site, std::span<const NodeIndex> available_nodes,
                                    size_t configured_node_count, StreamId stream, size_t count);

 private:
  /// Of the nodes that share `stream`.
  [[nodiscard]] size_t compute_spread_count(StreamId stream, size_t node_count) const;
  void record_join(StreamId stream, NodeId node);

  /// Oldest first.
  std::deque<std::pair<StreamId, NodeId>> joins_;
  absl::flat_hash_map<StreamId, uint32_t> join_counts_by_stream_;
  absl::flat_hash_map<NodeId, uint32_t> join_counts_by_node_;
};

}  // namespace zephyr
