#include "storage/peer_tracker.h"

namespace zephyr::storage {

PeerTracker::PeerTracker(const NetworkView& view, TimePoint now) : view_(view), start_time_(now) {
  update_peers(now);
}

PeerTracker::Changes PeerTracker::update_peers(TimePoint now) {
  Changes changes;
  for (const NodeId node : view_.get_topology().list_nodes()) {
    if (const auto status = view_.find_node_status(node)) {
      const auto [entry, is_new] = peers_.try_emplace(node, Peer{.boot_id = status->boot_id});
      Peer& peer = entry->second;
      if (is_new || peer.departure_time || peer.boot_id != status->boot_id) {
        changes.arrived_nodes.insert(node);
      }
      changes.has_returned_store |= std::exchange(peer.departure_time, std::nullopt).has_value();
      changes.has_returned_store |= status->is_store_writable && !peer.is_store_writable;
      changes.has_unwritable_store |= !status->is_store_writable && peer.is_store_writable;
      peer.is_store_writable = status->is_store_writable;
      if (std::exchange(peer.boot_id, status->boot_id) != status->boot_id) {
        peer.restart_time = now;
        changes.restarted_nodes.insert(node);
      }
    }
  }
  for (auto& [node, peer] : peers_) {
    if (!peer.departure_time && !view_.find_node_status(node)) {
      peer.departure_time = now;
      changes.departed_nodes.insert(node);
    }
  }
  return changes;
}

std::optional<Duration> PeerTracker::find_absence(NodeId node, TimePoint now) const {
  if (node == view_.get_local_node() || view_.find_node_status(node)) {
    return std::nullopt;
  }
  const auto peer = peers_.find(node);
  return now - (peer == peers_.end() ? start_time_ : peer->second.departure_time.value_or(now));
}

TimePoint PeerTracker::get_restart_time(NodeId node) const {
  const auto peer = peers_.find(node);
  return peer == peers_.end() ? TimePoint::min() : peer->second.restart_time;
}

}  // namespace zephyr::storage
