#pragma once

#include <vector>

#include "base/frame.h"

namespace zephyr {

/// The frames since a stream's latest keyframe, for fast start. It is empty from a missing frame or
/// an exceeded limit until the next keyframe.
class GroupOfPictures {
 public:
  static constexpr size_t max_frame_count = 1024;
  static constexpr size_t max_payload_bytes = size_t{4} << 20;

  void append_frame(const FramePtr& frame) {
    const bool is_successor = !frames_.empty() && frame->epoch == frames_.back()->epoch &&
                              frame->sequence == frames_.back()->sequence + 1;
    if (frame->media.is_keyframe) {
      frames_.clear();
      payload_bytes_ = 0;
    }
    payload_bytes_ += frame->media.payload.size();
    if ((frame->media.is_keyframe || is_successor) && frames_.size() < max_frame_count &&
        payload_bytes_ <= max_payload_bytes) {
      frames_.push_back(frame);
    } else {
      frames_.clear();
    }
  }

  [[nodiscard]] const std::vector<FramePtr>& get_frames() const { return frames_; }

 private:
  std::vector<FramePtr> frames_;
  size_t payload_bytes_ = 0;
};

}  // namespace zephyr
