#pragma once

#include <absl/container/btree_map.h>

#include "base/bytes.h"
#include "storage/deletion/deletions.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// Keeps verified segments in memory for a fixed time. Beyond its size, it evicts the oldest.
class SegmentCache {
 public:
  SegmentCache(TimerQueue& timers, Duration lifetime) : timers_(timers), lifetime_(lifetime) {}

  [[nodiscard]] const SharedBytes* find_segment(const SegmentId& id) const;
  /// `id` is not in the cache.
  void insert_segment(const SegmentId& id, const SharedBytes& bytes, TimePoint now);
  void evict_deleted_segments(StreamId stream, const Deletions& deletions);

 private:
  struct Entry {
    SharedBytes bytes;
    TimerQueue::TimerId expiry_timer;
  };

  void evict_segment(SegmentId id);

  TimerQueue& timers_;
  Duration lifetime_;
  absl::btree_map<SegmentId, Entry> entries_;
  absl::btree_map<TimerQueue::TimerId, SegmentId> ids_by_expiry_;
  uint64_t size_bytes_ = 0;
};

}  // namespace zephyr::storage
