#pragma once

#include <optional>

#include "base/frame.h"

/// The display orientation SEI message of H.264 and HEVC, in which a stream carries the rotation of
/// its pictures through every protocol and into its recording.
namespace zephyr {

/// What a player does to a decoded picture: it mirrors it from left to right, and then rotates it.
struct DisplayOrientation {
  bool is_mirrored = false;
  /// Clockwise, from 0 to 3.
  uint8_t quarter_turns = 0;

  bool operator==(const DisplayOrientation&) const = default;
};

/// Follows the orientation of a video track. Angles are rounded to quarter turns.
class DisplayOrientationReader {
 public:
  /// Returns the orientation of `frame`, the next one in decode order.
  DisplayOrientation read_frame(const MediaFrame& frame, const CodecConfiguration& configuration);

 private:
  /// Lasts until the next keyframe or message.
  DisplayOrientation persistent_orientation_;
};

/// `keyframe` has its configuration.
inline DisplayOrientation read_display_orientation(const MediaFrame& keyframe) {
  return DisplayOrientationReader().read_frame(keyframe, *keyframe.configuration);
}

/// Returns the H.264 access unit `payload`, which has 4-byte lengths, with a message that states
/// `quarter_turns` for this picture.
Bytes insert_h264_rotation(ByteSpan payload, uint8_t quarter_turns);

}  // namespace zephyr
