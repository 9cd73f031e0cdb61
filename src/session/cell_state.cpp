#include "session/cell_state.h"

#include "wire/cell_codec.h"

namespace zephyr {

bool CellState::is_same_cell(const CellState& other) const {
  return region_digest == other.region_digest && spec.region == other.spec.region &&
         spec.version == other.spec.version &&
         std::ranges::is_permutation(spec.members, other.spec.members);
}

void to_proto(const CellState& state, proto::session::CellStatus* output) {
  output->set_region_digest(state.region_digest);
  output->set_term(state.term);
  output->set_is_provisional(state.is_provisional);
}

void to_proto(const CellState& state, proto::session::CellState* output) {
  to_proto(state.spec, output->mutable_cell());
  to_proto(state, output->mutable_status());
}

std::optional<CellState> parse_cell_state(const proto::session::Cell& cell,
                                          const proto::session::CellStatus& status) {
  return parse_cell(cell).transform([&](CellSpec spec) {
    return CellState{std::move(spec), status.region_digest(), status.term(),
                     status.is_provisional()};
  });
}

std::vector<CellState> parse_cell_states(
    const google::protobuf::RepeatedPtrField<proto::session::CellState>& input) {
  std::vector<CellState> states;
  for (const proto::session::CellState& encoded : input) {
    if (auto state = parse_cell_state(encoded.cell(), encoded.status())) {
      states.push_back(std::move(*state));
    }
  }
  return states;
}

}  // namespace zephyr
