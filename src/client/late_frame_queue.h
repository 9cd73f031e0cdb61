#pragma once

#include <deque>

#include "wire/segment_format.h"

namespace zephyr {

/// Keeps one session's recent frames, so that those which its uplink drops can be uploaded to an
/// edge that cuts the segments itself.
class LateFrameQueue {
 public:
  /// Takes every frame of the session, in order. Returns the low bits of its sequence number.
  uint32_t add_frame(MediaFrame frame, TimePoint now);
  /// `sequence_bits` is from `add_frame`.
  void record_drop(uint32_t sequence_bits);

  [[nodiscard]] bool has_dropped_frames() const { return dropped_count_ > 0; }
  /// Encodes the oldest dropped frames, with the frames between them. Requires a dropped frame.
  SharedBytes take_upload(StreamId stream);

 private:
  struct Entry {
    MediaFrame frame;
    TimePoint time;
    bool is_dropped = false;
  };

  void remove_oldest_frame();

  std::deque<Entry> entries_;
  FrameSequence first_sequence_;
  size_t dropped_count_ = 0;
};

}  // namespace zephyr
