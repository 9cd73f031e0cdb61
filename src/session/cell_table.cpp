#include "session/cell_table.h"

#include <spdlog/spdlog.h>

#include "session/cell_state.h"

namespace zephyr {
namespace {

bool has_same_members(const CellSpec& first, const CellSpec& second) {
  return first.version == second.version &&
         std::ranges::is_permutation(first.members, second.members);
}

}  // namespace

const CellSpec* CellTable::find_cell(const std::string& region) const {
  const std::span<const CellSpec> cells = cell_map_.get_cells();
  const auto cell = std::ranges::find(cells, region, &CellSpec::region);
  return cell == cells.end() ? nullptr : &*cell;
}

void CellTable::merge_topology(const Topology& topology, TimePoint now) {
  const bool was_provisional = context_.view.get_topology().is_provisional();
  const CellMap next(topology);
  for (const CellSpec& cell : next.get_cells()) {
    const CellSpec* current = find_cell(cell.region);
    if (current == nullptr || (was_provisional && *current != cell)) {
      set_cell(cell, /*is_single_step=*/false, now);
    } else if (is_newer_cell(cell, *current)) {
      set_cell(cell, is_single_step(*current, cell), now);
    } else if (!is_newer_cell(*current, cell) && current->phase != CellPhase::active &&
               cell.phase == CellPhase::active) {
      set_cell(cell, /*is_single_step=*/true, now);
    }
  }
}

bool CellTable::merge_message(const session_proto::Message& message, TimePoint now) {
  const session_proto::CellStatus& status = message.cell_status();
  std::optional<CellSpec> remote = parse_cell(message.cell(), status);
  const CellSpec* local = find_cell(message.cell().region());
  // The entries of a member with more cells lack the names that this node would still serve.
  if (!remote || local == nullptr || status.region_digest() != cell_map_.get_region_digest() ||
      (message.has_state_reply() && status.cell_count() > cell_map_.get_cells().size())) {
    return false;
  }
  if (status.is_provisional() || context_.view.get_topology().is_provisional()) {
    return has_same_members(*local, *remote);
  }
  if (is_newer_cell(*remote, *local)) {
    remote->is_hash_target = local->is_hash_target;
    set_cell(*remote, is_single_step(*local, *remote), now);
    return true;
  }
  return has_same_members(*local, *remote) ||
         (local->term == remote->term && local->version > remote->version);
}

void CellTable::set_cell(const CellSpec& cell, bool is_single_step, TimePoint now) {
  spdlog::info("the cell of region \"{}\" has {}", cell.region,
               format_cell(cell, context_.view.get_topology()));
  cell_map_.set_cell(cell);
  handle_change_(cell, is_single_step, now);
}

}  // namespace zephyr
