#include "relay/admin/departure_tracker.h"

namespace zephyr {
namespace {

constexpr Duration max_update_interval = 300ms;

}  // namespace

TimePoint DepartureTracker::get_observation_start_time(TimePoint now) const {
  return update_time_ < now - max_update_interval ? now : observation_start_time_;
}

void DepartureTracker::update_nodes(const NetworkView& view, TimePoint now) {
  observation_start_time_ = get_observation_start_time(now);
  update_time_ = now;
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
  return found == nodes_.end() ? Departure{now}
                               : Departure{std::max(found->second.departure_time.value_or(now),
                                                    get_observation_start_time(now)),
                                           found->second.version};
}

}  // namespace zephyr
