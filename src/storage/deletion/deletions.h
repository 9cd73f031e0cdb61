#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/stream_name.h"
#include "storage/extent.h"

namespace zephyr::storage {

/// Deletions of one stream that its catalog has committed.
struct Deletions {
  /// The segments below this id are deleted.
  SegmentId trim_point;
  /// So are all segments of these broadcasts.
  absl::btree_set<uint64_t> generations;

  [[nodiscard]] bool contains(const SegmentId& id) const;
  [[nodiscard]] uint64_t get_highest_generation() const {
    return std::max(trim_point.generation, generations.empty() ? 0 : *generations.rbegin());
  }
  /// Keeps the newest `generations` only, so that a message can hold them.
  void merge_deletions(const Deletions& other);

  bool operator==(const Deletions&) const = default;
};

/// Those of a request for the broadcasts from `first_generation`, which is 0 or `last_generation`.
/// A `last_generation` of 0 deletes nothing.
Deletions create_deletions(StreamId stream, uint64_t first_generation, uint64_t last_generation);

void to_proto(const Deletions& deletions, pb::Response* output);
Deletions read_deletions(const pb::Response& response);

/// The requested deletions that have reached this node since its boot. The node neither writes nor
/// serves their segments, so no copy that was in transit appears after the node's confirmation.
class DeletionFence {
 public:
  /// Forgets the oldest stream beyond a limit.
  void add_deletions(const StreamName& name, const Deletions& deletions);
  /// False for generation 0, whose media belongs to no broadcast yet.
  [[nodiscard]] bool contains(std::string_view name, const SegmentId& id) const;

 private:
  absl::flat_hash_map<std::string, Deletions> deletions_;
  /// The keys of `deletions_`, oldest first.
  std::deque<std::string> names_;
};

}  // namespace zephyr::storage
