#pragma once

#include <map>
#include <optional>

#include "base/edge_messages.h"
#include "wire/segment_format.h"

namespace zephyr {

struct SegmentBacklogConfig {
  /// A segment ends before the first keyframe after this duration. With a keyframe every 2 s, the
  /// boundaries fall on those keyframes despite timestamp jitter.
  Duration min_segment_duration = 1800ms;
  /// A segment ends even without a keyframe.
  Duration max_segment_duration = 10s;
  /// Beyond this the oldest unacknowledged segment is discarded.
  size_t max_bytes = size_t{256} << 20;
};

/// Cuts a publisher's frames into segments and keeps each one until it is acknowledged.
class SegmentBacklog {
 public:
  struct Entry {
    SegmentBuilder frames;
    /// When to upload the segment as backfill, unless an acknowledgement comes first.
    TimePoint upload_time = TimePoint::min();
  };

  explicit SegmentBacklog(SegmentBacklogConfig config) : config_(config) {}

  /// Returns the frame's position; empty before the first keyframe or audio frame with a
  /// configuration. A first frame closes the previous segment. `cuts_at_keyframe` waives
  /// `min_segment_duration`. Sets the configuration of a first frame, so that each segment plays
  /// without the earlier ones; the live frame must carry it too.
  std::optional<SegmentPosition> add_frame(MediaFrame& frame, bool cuts_at_keyframe);
  /// For a frame that an edge records, so that a later segment can start at any frame.
  void observe_frame(const MediaFrame& frame);
  void close_segment();
  /// Closes the open segment, and numbers later ones after those that an edge cuts in `attempt`.
  void skip_edge_segments(uint32_t attempt);

  /// Returns the index of a segment that had to be discarded, if `max_bytes` is exceeded.
  std::optional<uint32_t> evict_segment();
  void remove_segment(uint32_t index);

  /// Makes every closed segment due for upload.
  void reset_upload_times();
  /// The same for one segment, if it is closed and unacknowledged.
  void reset_upload_time(uint32_t index);

  /// These cover closed segments only.
  [[nodiscard]] Entry* find_segment(uint32_t index);
  [[nodiscard]] std::optional<uint32_t> find_due_segment(TimePoint now) const;
  [[nodiscard]] TimePoint get_next_upload_time() const;
  [[nodiscard]] size_t get_segment_count() const { return closed_.size(); }

  /// The lowest index of a closed segment, or else that of the open one.
  [[nodiscard]] uint32_t get_first_index() const {
    return closed_.empty() ? open_index_ : closed_.begin()->first;
  }

 private:
  SegmentBacklogConfig config_;
  SegmentBuilder open_;
  uint32_t open_index_ = 0;
  std::shared_ptr<const CodecConfiguration> configuration_;
  bool has_started_ = false;
  std::map<uint32_t, Entry> closed_;
  size_t closed_bytes_ = 0;
};

}  // namespace zephyr
