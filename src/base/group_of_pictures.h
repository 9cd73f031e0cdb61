#pragma once

#include <span>
#include <vector>

#include "base/frame.h"
#include "base/prefetch.h"

namespace zephyr {

/// True if `frame` directly follows the last of `frames`.
inline bool is_next_frame(std::span<const FramePtr> frames, const Frame& frame) {
  return !frames.empty() && frame.epoch == frames.back()->epoch &&
         frame.sequence == frames.back()->sequence + 1;
}

/// The frames since a stream's latest keyframe. It is empty from a missing frame or an exceeded
/// limit until the next keyframe.
class GroupOfPictures {
 public:
  static constexpr size_t max_frame_count = 1024;
  static constexpr size_t max_payload_bytes = size_t{4} << 20;

  void append_frame(const FramePtr& frame) {
    const bool is_successor = is_next_frame(frames_, *frame);
    if (frame->media.is_keyframe) {
      // Each release is an atomic operation, so their cache misses would not overlap.
      for (const FramePtr& old_frame : frames_) {
        prefetch_shared_object(*old_frame);
      }
      frames_.clear();
      payload_bytes_ = 0;
    }
    payload_bytes_ += frame->media.payload.size();
    if ((frame->media.is_keyframe || is_successor) && frames_.size() < max_frame_count &&
        payload_bytes_ <= max_payload_bytes) {
      frames_.push_back(frame);
    } else {
      frames_.clear();
      payload_bytes_ = 0;
    }
  }

  [[nodiscard]] const std::vector<FramePtr>& get_frames() const { return frames_; }
  [[nodiscard]] size_t get_payload_bytes() const { return payload_bytes_; }

  /// Returns the frames from the keyframe through the given one; none if that is absent.
  [[nodiscard]] std::span<const FramePtr> find_frames_through(const Epoch& epoch,
                                                              FrameSequence sequence) const {
    if (frames_.empty() || frames_.front()->epoch != epoch ||
        sequence < frames_.front()->sequence || sequence > frames_.back()->sequence) {
      return {};
    }
    return std::span(frames_).first(sequence - frames_.front()->sequence + 1);
  }

 private:
  std::vector<FramePtr> frames_;
  size_t payload_bytes_ = 0;
};

}  // namespace zephyr
