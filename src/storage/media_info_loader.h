#pragma once

#include <deque>

#include "storage/segment_store.h"

namespace zephyr::storage {

/// Reads the local segments whose record headers have no `MediaInfo`, one at a time, when their
/// stream is listed. The results stay in memory.
class MediaInfoLoader {
 public:
  using Callback = std::function<void(TimePoint)>;

  MediaInfoLoader(StorageContext& context, SegmentStore& store)
      : context_(context), store_(store) {}

  /// Runs `callback` once the segments of `stream` have been read, which may be during this call,
  /// or after a wait that is shorter than a listing's timeout. The reading continues in that case.
  void load_stream(StreamId stream, Callback callback, TimePoint now);

 private:
  /// Returns the first segment of `stream` after `previous` that has no `MediaInfo`.
  [[nodiscard]] std::optional<SegmentId> find_next_segment(
      StreamId stream, const std::optional<SegmentId>& previous) const;
  void load_next_segment(TimePoint now);

  StorageContext& context_;
  SegmentStore& store_;
  /// The next segment of each stream, in the order of their turns. The first is being read.
  std::deque<SegmentId> cursors_;
  /// The callbacks that wait for each stream in `cursors_`, oldest first, with their timeouts.
  absl::btree_map<StreamId, std::deque<std::pair<TimerQueue::TimerId, Callback>>> waiters_;
};

}  // namespace zephyr::storage
