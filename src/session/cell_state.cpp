#include "session/cell_state.h"

#include "wire/cell_codec.h"

namespace zephyr {

void write_cell_status(const CellSpec& cell, const CellMap& cell_map, const Topology& topology,
                       proto::session::CellStatus* output) {
  output->set_region_digest(cell_map.get_region_digest());
  output->set_term(cell.term);
  output->set_is_provisional(topology.is_provisional());
  output->set_phase(std::to_underlying(cell.phase));
  if (!cell_map.get_cells().back().is_hash_target) {
    output->set_cell_count(cell_map.get_cells().size());
  }
}

std::optional<CellSpec> parse_cell(const proto::session::Cell& cell,
                                   const proto::session::CellStatus& status) {
  std::optional<CellSpec> spec = parse_cell(cell);
  if (!spec || status.phase() > std::to_underlying(CellPhase::rebuilding)) {
    return std::nullopt;
  }
  spec->term = status.term();
  spec->phase = static_cast<CellPhase>(status.phase());
  return spec;
}

}  // namespace zephyr
