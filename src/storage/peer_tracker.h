#pragma once

#include <absl/container/btree_map.h>

#include "storage/extent.h"
#include "topology/network_view.h"

namespace zephyr::storage {

/// Remembers since when each node has been unreachable, and when it was seen to restart.
class PeerTracker {
 public:
  struct Changes {
    /// Nodes with a new boot id: their disks may be empty or stale.
    HolderSet restarted_nodes;
    /// Nodes that became reachable or have a new boot id.
    HolderSet arrived_nodes;
    /// Nodes that became unreachable.
    HolderSet departed_nodes;
    /// A node became reachable, or its store became writable.
    bool has_returned_store = false;
    /// A store is no longer writable, so its disk may be failing.
    bool has_unwritable_store = false;
  };

  PeerTracker(const NetworkView& view, TimePoint now);

  /// See `Storage::handle_start`.
  void handle_start(TimePoint now) { start_time_ = now; }
  Changes update_peers(TimePoint now);

  /// Empty for a reachable node. A node that was never seen counts from this node's start.
  [[nodiscard]] std::optional<Duration> find_absence(NodeId node, TimePoint now) const;

  /// `TimePoint::min()` if no restart was seen.
  [[nodiscard]] TimePoint get_restart_time(NodeId node) const;

 private:
  struct Peer {
    BootId boot_id{};
    bool is_store_writable = false;
    std::optional<TimePoint> departure_time;
    TimePoint restart_time = TimePoint::min();
  };

  const NetworkView& view_;
  TimePoint start_time_;
  absl::btree_map<NodeId, Peer> peers_;
};

}  // namespace zephyr::storage
