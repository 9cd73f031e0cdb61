#pragma once

#include <optional>
#include <tuple>

#include "base/frame.h"

namespace zephyr {

/// The first frame that a viewer's decoder lacks. Every frame from a keyframe up to it has reached
/// the viewer, live or as a decode-only frame, or is disposable. The edge and the client each
/// derive it from the same messages; see docs/internals/native-protocol.md.
class DecoderPosition {
 public:
  /// A decoder that needs a keyframe.
  DecoderPosition() = default;
  DecoderPosition(const Epoch& epoch, FrameSequence next, RenditionIndex rendition)
      : epoch_(epoch), first_(next), next_(next), rendition_(rendition) {}

  /// Empty unless the decoder has a keyframe of `epoch` in `rendition`.
  [[nodiscard]] std::optional<FrameSequence> find_next_sequence(const Epoch& epoch,
                                                                RenditionIndex rendition) const {
    return epoch_ == epoch && rendition_ == rendition ? std::optional(next_) : std::nullopt;
  }
  [[nodiscard]] bool has_keyframe() const { return epoch_.has_value(); }

  /// True if `frame` is the first one that the decoder lacks, or a later keyframe.
  [[nodiscard]] bool accepts_frame(const Frame& frame) const {
    if (frame.media.is_keyframe) {
      return !epoch_ || std::tie(frame.epoch, frame.sequence) >= std::tie(*epoch_, next_);
    }
    return frame.sequence == next_ && epoch_ == frame.epoch &&
           (frame.media.track == Track::audio || frame.media.rendition == rendition_);
  }

  /// The decoder has got `frame`, and every frame that it references.
  void add_frame(const Frame& frame) {
    if (frame.media.is_keyframe || epoch_ != frame.epoch) {
      *this = {frame.epoch, frame.sequence, frame.media.rendition};
    }
    next_ = frame.sequence + 1;
  }

  void add_gap(const Gap& gap) {
    if (gap.is_disposable && epoch_ == gap.epoch && gap.first <= next_ && next_ <= gap.last) {
      next_ = gap.last + 1;
    }
  }

  /// Reverts `add_frame` from the given frame on, unless a keyframe has followed it.
  void remove_frame(const Epoch& epoch, FrameSequence sequence) {
    if (epoch_ == epoch && first_ <= sequence && sequence < next_) {
      next_ = sequence;
    }
  }

 private:
  std::optional<Epoch> epoch_;
  /// The latest keyframe, or the argument of the constructor.
  FrameSequence first_;
  FrameSequence next_;
  RenditionIndex rendition_ = 0;
};

}  // namespace zephyr
