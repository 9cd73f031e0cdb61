#pragma once

#include "topology/cell_map.h"
#include "wire/session.pb.h"

namespace zephyr {

/// A cell as one node uses it. The fields are those of `proto::session::CellStatus`.
struct CellState {
  CellSpec spec;
  uint64_t region_digest = 0;
  uint32_t term = 0;
  bool is_provisional = false;

  bool operator==(const CellState&) const = default;

  [[nodiscard]] bool is_same_cell(const CellState& other) const;
  [[nodiscard]] bool is_newer_than(const CellState& other) const {
    return std::pair(term, spec.version) > std::pair(other.term, other.spec.version);
  }
  /// Some stream name can be homed in both cells.
  [[nodiscard]] bool shares_names_with(const CellState& other) const {
    return region_digest != other.region_digest || spec.region == other.spec.region;
  }
};

void to_proto(const CellState& state, proto::session::CellStatus* output);
void to_proto(const CellState& state, proto::session::CellState* output);
std::optional<CellState> parse_cell_state(const proto::session::Cell& cell,
                                          const proto::session::CellStatus& status);
/// Skips malformed cells.
std::vector<CellState> parse_cell_states(
    const google::protobuf::RepeatedPtrField<proto::session::CellState>& input);

}  // namespace zephyr
