#pragma once

#include "base/frame.h"

namespace zephyr {

/// What a container repeats of the video usability information of H.264 and HEVC (annex E).
struct VideoUsability {
  /// The sample aspect ratio; neither is 0.
  uint16_t sample_width = 1;
  uint16_t sample_height = 1;
  bool is_full_range = false;

  bool operator==(const VideoUsability&) const = default;
};

/// `unit` is a sequence parameter set with its NAL unit header. Returns the defaults for absent
/// fields, and for a truncated or invalid `unit`.
VideoUsability parse_video_usability(Codec codec, ByteSpan unit);

}  // namespace zephyr
