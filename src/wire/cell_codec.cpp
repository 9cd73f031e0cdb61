#include "wire/cell_codec.h"

#include <utility>

namespace zephyr {

void to_proto(const CellSpec& cell, proto::session::Cell* output) {
  output->set_region(cell.region);
  output->set_version(cell.version);
  output->clear_members();
  for (const NodeId member : cell.members) {
    output->add_members(pack_node_id(member));
  }
}

std::optional<CellSpec> parse_cell(const proto::session::Cell& cell) {
  if (cell.members().empty() || std::cmp_greater(cell.members_size(), max_cell_size)) {
    return std::nullopt;
  }
  CellSpec spec{.region = cell.region(), .version = cell.version()};
  for (const uint32_t member : cell.members()) {
    spec.members.push_back(unpack_node_id(member));
  }
  return spec;
}

}  // namespace zephyr
