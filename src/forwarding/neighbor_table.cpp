#include "forwarding/neighbor_table.h"

#include <bit>

namespace zephyr {

void NeighborTable::apply_change(const LaneStatusChange& change) {
  Neighbor& neighbor = find_or_add_neighbor(change.lane.neighbor);
  neighbor.lanes.resize(std::max<size_t>(neighbor.lanes.size(), change.lane.index + 1));
  neighbor.lanes[change.lane.index] = change.status;
  const uint32_t bit = uint32_t{1} << change.lane.index;
  neighbor.working_lanes = (neighbor.working_lanes & ~bit) | (change.status.is_working() ? bit : 0);
}

void NeighborTable::apply_settings(const NeighborSettings& settings) {
  find_or_add_neighbor(settings.neighbor).settings = settings;
}

std::optional<Hop> NeighborTable::select_hop(NodeId node, uint64_t flow_hash) const {
  const Neighbor& neighbor = get_neighbor(node);
  // The high half selects the stream's owner.
  const auto hash = static_cast<uint32_t>(mix_bits(flow_hash));
  auto index = static_cast<LaneIndex>(hash & (neighbor.settings.active_lane_count - 1));
  if (uint32_t lanes = neighbor.get_usable_lanes(); lanes == 0) {
    if (!routes_->is_neighbor(node)) {
      return std::nullopt;
    }
    index = neighbor.get_status(index).had_session ? index : 0;
  } else if ((lanes >> index & 1) == 0) {
    for (size_t rank = hash / max_lane_count % std::popcount(lanes); rank > 0; --rank) {
      lanes &= lanes - 1;
    }
    index = std::countr_zero(lanes);
  }
  return Hop{{node, index}, neighbor.get_status(index)};
}

std::optional<Hop> NeighborTable::select_working_hop(SiteId site, uint64_t flow_hash) const {
  if (std::to_underlying(site) >= neighbors_.size()) {
    return std::nullopt;
  }
  absl::InlinedVector<NodeId, 16> candidates;
  std::pair best_rank{true, true};
  for (size_t index = 0; index < neighbors_[std::to_underlying(site)].size(); ++index) {
    const NodeId node{site, static_cast<NodeIndex>(index)};
    // A node that its site's advertisement omits may not reach the live ones.
    if (!is_working(node) ||
        (!routes_->is_node_live(node) && !routes_->get_live_nodes(site).empty())) {
      continue;
    }
    const std::pair rank{routes_->is_node_bypassed(node), !routes_->is_monitored(node)};
    if (rank < best_rank) {
      best_rank = rank;
      candidates.clear();
    }
    if (rank == best_rank) {
      candidates.push_back(node);
    }
  }
  return candidates.empty() ? std::nullopt
                            : select_hop(candidates[flow_hash % candidates.size()], flow_hash);
}

const NeighborTable::Neighbor& NeighborTable::get_neighbor(NodeId node) const {
  const size_t site = std::to_underlying(node.site);
  return site < neighbors_.size() && node.index < neighbors_[site].size()
             ? neighbors_[site][node.index]
             : unknown_neighbor_;
}

NeighborTable::Neighbor& NeighborTable::find_or_add_neighbor(NodeId node) {
  const size_t site = std::to_underlying(node.site);
  neighbors_.resize(std::max(neighbors_.size(), site + 1));
  neighbors_[site].resize(std::max<size_t>(neighbors_[site].size(), node.index + 1));
  return neighbors_[site][node.index];
}

}  // namespace zephyr
