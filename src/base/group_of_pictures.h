#pragma once

#include <span>
#include <vector>

#include "base/frame_list.h"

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
    if (frame->media.is_keyframe) {
      release_frames();
      epoch_ = frame->epoch;
      first_sequence_ = frame->sequence;
    } else if (frames_.empty() || frame->epoch != epoch_ ||
               frame->sequence != first_sequence_ + frames_.size()) {
      release_frames();
      return;
    }
    payload_bytes_ += frame->media.payload.size();
    if (frames_.size() < max_frame_count && payload_bytes_ <= max_payload_bytes) {
      frames_.push_back(frame);
    } else {
      release_frames();
    }
  }

  void prefetch_end() const { prefetch_list_end(frames_); }

  [[nodiscard]] const std::vector<FramePtr>& get_frames() const { return frames_; }
  [[nodiscard]] size_t get_payload_bytes() const { return payload_bytes_; }

  /// Returns the frames from the keyframe through the given one; none if that is absent.
  [[nodiscard]] std::span<const FramePtr> find_frames_through(const Epoch& epoch,
                                                              FrameSequence sequence) const {
    if (epoch != epoch_ || sequence < first_sequence_ ||
        sequence >= first_sequence_ + frames_.size()) {
      return {};
    }
    return std::span(frames_).first(sequence - first_sequence_ + 1);
  }

 private:
  void release_frames() {
    prefetch_frames(frames_);
    release_first_frames(frames_, frames_.size());
    payload_bytes_ = 0;
  }

  std::vector<FramePtr> frames_;
  size_t payload_bytes_ = 0;
  /// Of the keyframe, so that appending a frame reads no earlier one.
  Epoch epoch_;
  FrameSequence first_sequence_;
};

}  // namespace zephyr
