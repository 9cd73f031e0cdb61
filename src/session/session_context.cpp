#include "session/session_context.h"

#include "session/cell_state.h"

namespace zephyr {

uint64_t SessionContext::get_void_generation(const std::string& region) const {
  const auto found = void_generations.find(region);
  return found == void_generations.end() ? 0 : found->second;
}

bool SessionContext::has_older_release() const {
  if (!older_release_cache || older_release_cache->first != view.get_version()) {
    const auto is_older = [&](NodeId node) {
      return view.find_protocol_version(node) == ProtocolVersion::release_0_3_1;
    };
    older_release_cache.emplace(view.get_version(),
                                std::ranges::any_of(view.get_topology().list_nodes(), is_older));
  }
  return older_release_cache->second;
}

bool SessionContext::can_reach_quorum(const CellSpec& cell) const {
  const auto is_reachable = [&](NodeId member) {
    return view.find_node_status(member).has_value();
  };
  return std::cmp_greater_equal(std::ranges::count_if(cell.members, is_reachable),
                                get_quorum_size(cell));
}

Bytes SessionContext::serialize_with_header(const CellSpec& cell,
                                            session_proto::Message& message) const {
  message.set_protocol_version(session_protocol_version);
  message.set_generation_floor(generation_floor);
  message.set_deleted_generation(deleted_generation);
  message.set_void_generation(get_void_generation(cell.region));
  to_proto(cell, message.mutable_cell());
  write_cell_status(cell, cell_map, view.get_topology(), message.mutable_cell_status());
  return serialize_message(message);
}

void SessionContext::send_message(NodeId destination, const CellSpec& cell,
                                  session_proto::Message& message, TimePoint now) const {
  const SendOptions options{.lifetime = config.max_lease,
                            .use_two_paths = message.has_heartbeat() || message.has_renewal()};
  sender.send_message(destination, Service::session, serialize_with_header(cell, message), options,
                      now);
}

void SessionContext::send_bundled_message(NodeId destination, const CellSpec& cell,
                                          session_proto::Message& message, TimePoint now) {
  const NodeId edge = message.has_renewal() ? destination : view.get_local_node();
  if (!bundler.try_add_message(edge, destination, serialize_with_header(cell, message), now)) {
    send_message(destination, cell, message, now);
  }
}

}  // namespace zephyr
