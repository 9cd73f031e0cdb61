#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "storage/storage_context.h"

namespace zephyr::storage {

/// The broadcasts that were running when a possible partition separated this node from the quorum
/// of their cell. They count as running until that quorum is reachable again.
class InterruptedBroadcasts {
 public:
  explicit InterruptedBroadcasts(const StorageContext& context) : context_(context) {}

  /// Has no effect if a quorum of the cell of `name` is reachable, or has left member by member.
  void add_broadcast(const StreamName& name, uint64_t generation, TimePoint now);
  void handle_network_change(TimePoint now);

  [[nodiscard]] std::optional<uint64_t> find_generation(StreamId stream) const;

 private:
  const StorageContext& context_;
  /// By the region of the home cell.
  std::map<std::string, absl::flat_hash_map<StreamId, uint64_t>> generations_;
};

}  // namespace zephyr::storage
