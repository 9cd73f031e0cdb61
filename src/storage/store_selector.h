#pragma once

#include "storage/storage_context.h"

namespace zephyr::storage {

/// Chooses the stores for new copies.
class StoreSelector {
 public:
  explicit StoreSelector(const StorageContext& context) : context_(context) {}

  /// Returns a store that `is_eligible`: the first usable one
  /// of `preferred`, or else one in a nearby site, spread by stream. Never one of `excluded`.
  [[nodiscard]] std::optional<NodeId> select_store(const SegmentId& id,
                                                   std::optional<NodeId> other_copy,
                                                   std::span<const NodeId> preferred, TimePoint now,
                                                   const HolderSet& excluded = {}) const;

  /// True if `node` is reachable, writable, within the `RegionLimit` of `id`, and independent of
  /// `other_copy`.
  [[nodiscard]] bool is_eligible(const SegmentId& id, NodeId node,
                                 std::optional<NodeId> other_copy) const;

  /// Avoids a store for a while, because the view shows neither a slow disk nor a fresh failure.
  void record_failure(NodeId store, TimePoint now);

 private:
  [[nodiscard]] std::optional<NodeId> find_store(
      StreamId stream, std::span<const NodeId> preferred,
      const std::function<bool(NodeId)>& is_usable) const;

  const StorageContext& context_;
  absl::btree_map<NodeId, TimePoint> avoidance_end_times_;
};

}  // namespace zephyr::storage
