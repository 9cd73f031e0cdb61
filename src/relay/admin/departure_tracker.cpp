#include "relay/admin/departure_tracker.h"

namespace zephyr {

void DepartureTracker::update_nodes(const NetworkView& view, TimePoint now) {
  if (std::exchange(view_version_, view.get_membership_version()) ==
      view.get_membership_version()) {
    return;
  }
  for (const NodeId id : view.get_topology().list_nodes()) {
    Node& node = nodes_[id];
    if (const std::optional<ProtocolVersion> version = view.find_protocol_version(id)) {
      node = {.version = version};
    } else if (!node.departure_time) {
      node.departure_time = now;
    }
  }
}

DepartureTracker::Departure DepartureTracker::get_departure(NodeId node, TimePoint now) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end()
             ? Departure{now}
             : Departure{found->second.departure_time.value_or(now), found->second.version};
}

}  // namespace zephyr
