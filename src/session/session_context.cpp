#include "session/session_context.h"

namespace zephyr {

bool SessionContext::can_reach_quorum(const CellSpec& cell) const {
  const auto is_reachable = [&](NodeId member) {
    return view.find_node_status(member).has_value();
  };
  return std::cmp_greater_equal(std::ranges::count_if(cell.members, is_reachable),
                                get_quorum_size(cell));
}

void SessionContext::send_message(NodeId destination, const CellSpec& cell,
                                  session_proto::Message& message, TimePoint now) const {
  message.set_protocol_version(session_protocol_version);
  message.set_generation_floor(generation_floor);
  session_proto::Cell& output = *message.mutable_cell();
  output.set_region(cell.region);
  output.set_version(cell.version);
  output.clear_members();
  for (const NodeId member : cell.members) {
    output.add_members(pack_node_id(member));
  }
  const SendOptions options{.lifetime = config.max_lease,
                            .use_two_paths = message.has_heartbeat() || message.has_renewal()};
  sender.send_message(destination, Service::session, serialize_message(message), options, now);
}

std::optional<CellSpec> parse_cell(const session_proto::Cell& cell) {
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
