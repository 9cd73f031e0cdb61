#pragma once

#include "topology/cell_map.h"
#include "wire/session.pb.h"

/// A cell as session messages carry it.
namespace zephyr {

inline bool is_newer_cell(const CellSpec& cell, const CellSpec& other) {
  return std::pair(cell.term, cell.version) > std::pair(other.term, other.version);
}

void write_cell_status(const CellSpec& cell, const CellMap& cell_map, const Topology& topology,
                       proto::session::CellStatus* output);
/// Returns nothing if the members or the phase are invalid.
std::optional<CellSpec> parse_cell(const proto::session::Cell& cell,
                                   const proto::session::CellStatus& status);

}  // namespace zephyr
