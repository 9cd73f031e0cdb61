#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <utility>

namespace zephyr {

/// Remembers at least the last `min_id_count` ids, and at most twice as many.
class RecentIdSet {
 public:
  [[nodiscard]] bool contains_id(uint64_t id) const {
    return recent_ids_.contains(id) || older_ids_.contains(id);
  }

  void insert_id(uint64_t id) {
    if (recent_ids_.size() == min_id_count) {
      older_ids_ = std::exchange(recent_ids_, {});
    }
    recent_ids_.insert(id);
  }

 private:
  static constexpr size_t min_id_count = 8192;

  absl::flat_hash_set<uint64_t> recent_ids_;
  absl::flat_hash_set<uint64_t> older_ids_;
};

}  // namespace zephyr
