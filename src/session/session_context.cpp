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
  to_proto(cell, message.mutable_cell());
  to_proto(cell_states.at(cell.region), message.mutable_cell_status());
  const SendOptions options{.lifetime = config.max_lease,
                            .use_two_paths = message.has_heartbeat() || message.has_renewal()};
  sender.send_message(destination, Service::session, serialize_message(message), options, now);
}

}  // namespace zephyr
