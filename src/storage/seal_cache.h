#pragma once

#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "base/key_value_store.h"

namespace zephyr::storage {

/// The seals of the broadcasts that a store has segments of, kept on its disk. A partial listing
/// takes the end of a broadcast from these while the catalog has no quorum.
class SealCache {
 public:
  explicit SealCache(KeyValueStore& metadata);

  /// Each function applies to the broadcast of `id`. The catalog must have its seal, or its ingest
  /// node must know that it cannot resume.
  void insert_seal(const SegmentId& id);
  void erase_seal(const SegmentId& id);
  [[nodiscard]] bool has_seal(const SegmentId& id) const {
    return seals_.contains({id.stream, id.generation});
  }

 private:
  KeyValueStore& metadata_;
  absl::btree_set<std::pair<StreamId, uint64_t>> seals_;
};

}  // namespace zephyr::storage
