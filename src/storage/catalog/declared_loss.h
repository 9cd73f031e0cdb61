#pragma once

#include "storage/storage_context.h"

namespace zephyr::storage {

/// A registrar of the cell `region` reports `NodeStatus::has_declared_loss`.
inline bool is_loss_declared(const StorageContext& context, const std::string& region) {
  return std::ranges::any_of(
      context.catalog.get_shard_map().get_cells().get_cells(), [&](const CellSpec& cell) {
        return cell.region == region && std::ranges::any_of(cell.members, [&](NodeId member) {
                 return context.view.find_node_status(member)
                     .value_or(NodeStatus{})
                     .has_declared_loss;
               });
      });
}

/// The cell `region` has just been added, and has its first members.
inline bool is_cell_starting(const StorageContext& context, const std::string& region) {
  return std::ranges::any_of(
      context.catalog.get_shard_map().get_cells().get_cells(), [&](const CellSpec& cell) {
        return cell.region == region && cell.phase == CellPhase::importing && cell.term == 0;
      });
}

/// After such a declaration or start, a member recovers once `answer_count` other `members` have
/// answered: all that are reachable, and with it a majority.
inline bool has_surviving_majority(const StorageContext& context, const HolderSet& members,
                                   size_t answer_count) {
  const auto reachable_count = std::ranges::count_if(
      members, [&](NodeId member) { return context.view.find_node_status(member).has_value(); });
  return std::cmp_greater_equal(answer_count + 1, reachable_count) &&
         answer_count + 1 >= get_write_quorum_size(members.size());
}

}  // namespace zephyr::storage
