#pragma once

#include <optional>

#include "topology/cell_map.h"
#include "wire/session.pb.h"

namespace zephyr {

void to_proto(const CellSpec& cell, proto::session::Cell* output);
/// Returns nothing if the number of members is invalid.
std::optional<CellSpec> parse_cell(const proto::session::Cell& cell);

}  // namespace zephyr
