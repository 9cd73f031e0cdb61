#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/frame.h"

namespace zephyr {

/// Combines the frames of a WHIP publisher's simulcast layers into frames with `lower_renditions`.
/// The renditions are the layers that are active, by falling picture size, so the top rendition
/// continues when the publisher pauses its best layer. A rendition changes its layer only at a
/// keyframe. Sans-I/O.
class SimulcastMerger {
 public:
  /// A layer without a frame for this long, while another has frames, is paused.
  static constexpr Duration layer_timeout = 500ms;

  explicit SimulcastMerger(size_t layer_count) : layers_(layer_count) {}

  /// `frame` is decodable after the earlier frames of `layer_index`; `pixel_count` is its picture
  /// size. Appends the completed frames to `output`; their decode times never fall.
  void add_frame(size_t layer_index, MediaFrame frame, uint32_t pixel_count, TimePoint now,
                 std::vector<MediaFrame>& output);

  /// True if a rendition waits for a keyframe to change its layer.
  [[nodiscard]] bool needs_keyframe() const { return needs_keyframe_; }

 private:
  struct Layer {
    /// Waits for the top rendition's frame of the same picture.
    std::optional<MediaFrame> pending_frame;
    uint32_t pixel_count = 0;
    TimePoint last_frame_time = TimePoint::min();
  };

  /// Assigns the layers to the renditions, as far as their pending frames are keyframes.
  void assign_layers(TimePoint now);
  /// Consumes the pending frames; a rendition without one gets a placeholder.
  MediaFrame merge_pending_frames();

  std::vector<Layer> layers_;
  /// By rendition: the index of its layer.
  std::array<std::optional<size_t>, max_rendition_count> sources_;
  Duration last_decode_time_ = Duration::min();
  bool needs_keyframe_ = false;
};

}  // namespace zephyr
