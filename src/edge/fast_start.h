#pragma once

#include "edge/downlink_budget.h"

namespace zephyr {

class LiveStream;
class OutputBatch;
class ViewerEncoder;

/// Starts a viewer in the middle of a group of pictures. It sends the group as decode-only frames
/// at the rate of the downlink, and those that arrive meanwhile, until the newest picture can
/// arrive in time. The queue stays short, so the connection's other streams and a new keyframe
/// hardly wait.
class FastStart {
 public:
  enum class Status : uint8_t {
    /// The group is incomplete, superseded or has no recent frame, the downlink is too slow to
    /// catch up, or a
    /// keyframe that was published after the join has arrived.
    unavailable,
    /// The next call may continue at the stream's next entry.
    waiting,
    /// The output is full.
    blocked,
    /// Delivery continues at `get_start_index`.
    complete,
  };

  /// Decode-only frames are written while the downlink's queue is shorter than this. It exceeds the
  /// interval between two frames, at which the writes occur.
  static constexpr Duration max_queue_delay = 80ms;

  explicit FastStart(TimePoint join_time) : join_time_(join_time) {}

  /// `stream` may be another rendition than in the last call.
  Status write_frames(LiveStream& stream, ViewerEncoder& encoder, OutputBatch& output,
                      size_t max_byte_count, DownlinkBudget& budget);

  [[nodiscard]] bool has_sent_frames() const { return sent_count_ > 0; }
  /// The entry of the viewer's first live frame.
  [[nodiscard]] uint64_t get_start_index() const { return start_index_; }

 private:
  TimePoint join_time_;
  /// The keyframe of the group that is being sent, and the number of that group's sent frames.
  FramePtr keyframe_;
  size_t sent_count_ = 0;
  uint64_t start_index_ = 0;
};

}  // namespace zephyr
