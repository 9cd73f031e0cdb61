#include "storage/interrupted_broadcasts.h"

#include "storage/index_client.h"

namespace zephyr::storage {

void InterruptedBroadcasts::add_broadcast(const StreamName& name, uint64_t generation,
                                          TimePoint now) {
  const CellSpec& cell = context_.cells.get_home_cell(name);
  const auto has_just_left = [&](NodeId member) {
    const std::optional<Duration> absence = context_.peers.find_absence(member, now);
    return absence && *absence < context_.config.replacement_delay;
  };
  if (cell.members.size() >= min_trusted_cell_size &&
      std::cmp_greater_equal(std::ranges::count_if(cell.members, has_just_left),
                             get_quorum_size(cell))) {
    uint64_t& newest_generation = generations_[cell.region][name.get_id()];
    newest_generation = std::max(newest_generation, generation);
  }
}

void InterruptedBroadcasts::handle_network_change(TimePoint now) {
  const auto is_reachable = [&](NodeId member) {
    return !context_.peers.find_absence(member, now);
  };
  for (const CellSpec& cell : context_.cells.get_cells()) {
    if (generations_.contains(cell.region) &&
        std::cmp_greater_equal(std::ranges::count_if(cell.members, is_reachable),
                               get_quorum_size(cell))) {
      generations_.erase(cell.region);
    }
  }
}

std::optional<uint64_t> InterruptedBroadcasts::find_generation(StreamId stream) const {
  for (const auto& [region, generations] : generations_) {
    if (const auto entry = generations.find(stream); entry != generations.end()) {
      return entry->second;
    }
  }
  return std::nullopt;
}

}  // namespace zephyr::storage
