#pragma once

#include <array>
#include <span>

#include "base/frame.h"

namespace zephyr {

/// Turns each frame of a publisher with renditions into one frame for each lower rendition, so that
/// each is a complete stream with the same sequence numbers and decode times. Audio is copied. A
/// missing picture becomes a placeholder. A rendition that has not even a placeholder at a keyframe
/// of the next higher one has stopped, and repeats that until it has a keyframe of its own.
class RenditionSplitter {
 public:
  /// `lower_frames` are the `lower_renditions` of `top`, whose rendition fields this sets. Returns
  /// the frames of renditions 1 and up, which the caller may move from.
  std::span<MediaFrame> split_frame(MediaFrame& top, std::span<const MediaFrame> lower_frames);

  /// The greatest number so far.
  [[nodiscard]] RenditionIndex get_rendition_count() const { return rendition_count_; }

 private:
  using ConfigurationPtr = std::shared_ptr<const CodecConfiguration>;

  /// `own` is the publisher's frame for rendition `index`, or null.
  MediaFrame select_frame(RenditionIndex index, const MediaFrame& higher, const MediaFrame* own);

  RenditionIndex rendition_count_ = 1;
  /// The latest one of each rendition, as its publisher sent it; null while the rendition repeats
  /// the next higher one.
  std::array<ConfigurationPtr, max_rendition_count> configurations_;
  std::array<MediaFrame, max_rendition_count - 1> output_;
};

}  // namespace zephyr
