#pragma once

#include "storage/trim_point_cache.h"

namespace zephyr::storage {

/// The committed deletions on request that have reached this node, on disk. The node neither
/// writes, sends nor serves their segments, so no copy that was in transit, and no later segment of
/// a running broadcast, appears after the node's confirmation.
class DeletionFence {
 public:
  explicit DeletionFence(KeyValueStore& metadata)
      : deletions_(metadata, max_stream_count, "storage/1/deletion_fence/") {}

  void add_deletions(const StreamName& name, const Deletions& deletions) {
    deletions_.record_deletions(name, deletions);
  }
  /// False for generation 0, whose media belongs to no broadcast yet.
  [[nodiscard]] bool contains(const std::string& name, const SegmentId& id) const {
    const Deletions* deletions = deletions_.find_deletions(name);
    return deletions != nullptr && id.generation != 0 && deletions->contains(id);
  }
  [[nodiscard]] uint64_t get_highest_generation() const {
    return deletions_.get_highest_generation();
  }
  [[nodiscard]] TrimPointCache& get_deletions() { return deletions_; }

 private:
  /// See `DeletionSpiller`.
  static constexpr size_t max_stream_count = 65'536;

  TrimPointCache deletions_;
};

}  // namespace zephyr::storage
