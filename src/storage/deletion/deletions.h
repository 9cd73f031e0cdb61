#pragma once

#include <absl/container/btree_set.h>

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
  /// Retention trims behind a segment, and a request at the start of a generation.
  [[nodiscard]] bool is_requested() const {
    return !generations.empty() ||
           (trim_point.generation != 0 &&
            trim_point == SegmentId{trim_point.stream, trim_point.generation});
  }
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

}  // namespace zephyr::storage
