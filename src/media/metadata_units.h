#pragma once

#include <string_view>
#include <vector>

#include "base/frame.h"

/// Carries lines of text in video frames, in units that decoders skip: unregistered user data SEI
/// messages in H.264 and HEVC, and private metadata OBUs in AV1. See docs/guides/timed-metadata.md.
namespace zephyr {

/// These have the 16 bytes of an SEI message's UUID.
inline constexpr std::string_view timed_metadata_identifier = "zephyr.metadata1";
/// Its line is an Enhanced RTMP `colorInfo` packet in Base64, and is in each keyframe.
inline constexpr std::string_view color_info_identifier = "zephyr.colorinfo";

struct VideoUnitFormat {
  static VideoUnitFormat from_configuration(const CodecConfiguration& configuration);

  [[nodiscard]] bool carries_metadata() const {
    return codec == Codec::av1 ||
           ((codec == Codec::h264 || codec == Codec::hevc) && length_size > 1);
  }

  Codec codec = Codec::none;
  /// Of a NAL unit's length field.
  uint8_t length_size = 4;
};

/// Returns `payload` with a unit for each of `lines` before its picture. A line has no zero byte,
/// and is shorter than 60,000 bytes.
Bytes insert_metadata_lines(VideoUnitFormat format, ByteSpan payload,
                            std::span<const std::string> lines,
                            std::string_view identifier = timed_metadata_identifier);

/// The results point into `payload`.
std::vector<std::string_view> find_metadata_lines(
    VideoUnitFormat format, ByteSpan payload,
    std::string_view identifier = timed_metadata_identifier);

/// Returns the line of `color_info_identifier` in the video keyframe `payload`, or an empty one.
std::string_view find_color_info_line(const CodecConfiguration& configuration, ByteSpan payload);

}  // namespace zephyr
