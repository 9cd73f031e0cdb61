#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "forwarding/forwarding_context.h"

namespace zephyr {

/// A stream's owner replicates its list of receivers to the nodes that would succeed it. While the
/// owner does not respond, the first that does serves the receivers from one copy of each packet.
/// The lists are soft state: a lost update costs at most the frames of a failure before the next
/// refresh.
class ReceiverReplicas {
 public:
  /// `context` must outlive the object.
  explicit ReceiverReplicas(ForwardingContext& context) : context_(context) {}

  /// At the owner. The next `advance_time` sends the list; an empty one ends the replication.
  void set_receivers(StreamId stream, NodeList receivers);
  /// Call it when the view has changed.
  void update_successors();

  /// At a successor.
  void store_replica(StreamId stream, NodeList receivers, TimePoint now);
  /// The result is valid until the next call of a function that is not const.
  [[nodiscard]] std::span<const NodeIndex> get_replica(StreamId stream) const;

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct Original {
    NodeList receivers;
    Successors successors;
  };

  void queue_update(StreamId stream, const Original& original);
  void send_updates();

  ForwardingContext& context_;
  absl::flat_hash_map<StreamId, Original> originals_;
  /// The owners of the local site from which the successors were selected.
  std::vector<NodeIndex> owners_;
  /// By successor.
  std::map<NodeIndex, std::map<StreamId, NodeList>> updates_;
  TimePoint refresh_time_ = never;

  /// `previous_replicas_` holds the lists that have not been stored since the last rotation.
  absl::flat_hash_map<StreamId, NodeList> replicas_;
  absl::flat_hash_map<StreamId, NodeList> previous_replicas_;
  TimePoint rotation_time_ = never;
};

}  // namespace zephyr
