#pragma once

#include "base/metrics.h"
#include "storage/deletion/deletion_fence.h"
#include "storage/spool/spool_disk.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// The write-ahead log of the segments that this edge cuts, from their first frame until a store or
/// a spool file has them. All sessions share one sync for each `sync_interval`.
class FrameJournal {
 public:
  static constexpr Duration sync_interval = 200ms;

  FrameJournal(SpoolDisk& disk, TimerQueue& timers, const DeletionFence& fence);

  /// What earlier boots have left. Each needs `release_segment`. Call it once.
  [[nodiscard]] JournaledSegments take_restored_segments() { return std::move(restored_segments_); }

  /// Appends the frames that `segment` has gained since the last call with its `id`. `session` has
  /// the name and the epoch.
  void append_frames(const SpoolFile& session, const SegmentId& id, const SegmentBuilder& segment,
                     TimePoint now);
  /// Ignores an unknown `id`.
  void release_segment(const SegmentId& id);
  void release_deleted_segments(StreamId stream);

  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Entry {
    /// The frames that wait for the next write.
    JournalFrames record;
    bool is_written = false;
  };

  void schedule_write(TimePoint now);
  void write_records(TimePoint now);

  SpoolDisk& disk_;
  TimerQueue& timers_;
  const DeletionFence& fence_;
  JournaledSegments restored_segments_;
  std::map<SegmentId, Entry> entries_;
  /// A write is scheduled or in progress, so a slow disk gets larger ones.
  bool is_write_pending_ = false;
  bool has_unwritten_frames_ = false;
  uint64_t failure_count_ = 0;
};

}  // namespace zephyr::storage
