#include "storage/store_selector.h"

namespace zephyr::storage {
namespace {

constexpr Duration store_avoidance_duration = 5s;
/// Sites within this one-way delay of the nearest one share the load.
constexpr Duration delay_tolerance = 10ms;

}  // namespace

std::optional<NodeId> StoreSelector::select_store(const SegmentId& id,
                                                  std::optional<NodeId> other_copy,
                                                  std::span<const NodeId> preferred, TimePoint now,
                                                  const HolderSet& excluded) const {
  const auto is_candidate = [&](NodeId node) {
    return !excluded.contains(node) && is_eligible(id, node, other_copy);
  };
  const auto store = find_store(id.stream, preferred, [&](NodeId node) {
    const auto end_time = avoidance_end_times_.find(node);
    return (end_time == avoidance_end_times_.end() || end_time->second <= now) &&
           !context_.is_leaving(node) && is_candidate(node);
  });
  return store ? store : find_store(id.stream, preferred, is_candidate);
}

bool StoreSelector::is_eligible(const SegmentId& id, NodeId node,
                                std::optional<NodeId> other_copy) const {
  const auto status = context_.view.find_node_status(node);
  return status && status->is_store_writable && context_.may_store(id, node) &&
         (!other_copy || context_.are_independent(id, node, *other_copy));
}

void StoreSelector::record_failure(NodeId store, TimePoint now) {
  avoidance_end_times_[store] = now + store_avoidance_duration;
}

std::optional<NodeId> StoreSelector::find_store(
    StreamId stream, std::span<const NodeId> preferred,
    const std::function<bool(NodeId)>& is_usable) const {
  if (const auto node = std::ranges::find_if(preferred, is_usable); node != preferred.end()) {
    return *node;
  }
  const NetworkView& view = context_.view;
  std::vector<std::pair<Duration, NodeId>> candidates;
  for (const SiteSpec& site : view.get_topology().sites) {
    const auto delay = view.find_path_delay(site.id);
    for (const NodeIndex index : view.get_live_nodes(site.id)) {
      if (delay && is_usable({site.id, index})) {
        candidates.emplace_back(*delay, NodeId{site.id, index});
      }
    }
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  const Duration max_delay = std::ranges::min(candidates).first + delay_tolerance;
  return std::ranges::max(candidates, {},
                          [&](const auto& candidate) {
                            return std::pair(candidate.first <= max_delay,
                                             mix_bits(std::to_underlying(stream) ^
                                                      mix_bits(pack_node_id(candidate.second))));
                          })
      .second;
}

}  // namespace zephyr::storage
