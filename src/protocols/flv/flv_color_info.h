#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/frame.h"

/// The `colorInfo` packet of Enhanced RTMP. A stream carries it as a line in each keyframe (see
/// `color_info_identifier`), so it passes every protocol and is recorded.
namespace zephyr {

/// In the units of the MP4 boxes `colr`, `clli` and `mdcv`.
struct ColorInfo {
  /// The code points of ITU-T H.273.
  static constexpr uint16_t unspecified = 2;

  struct LightLevels {
    uint16_t max_content_level = 0;
    uint16_t max_frame_average_level = 0;
  };

  struct MasteringDisplay {
    /// x and y of green, blue, red and the white point.
    std::array<uint16_t, 8> chromaticities{};
    uint32_t max_luminance = 0;
    uint32_t min_luminance = 0;
  };

  uint16_t primaries = unspecified;
  uint16_t transfer = unspecified;
  uint16_t matrix = unspecified;
  std::optional<LightLevels> light_levels;
  std::optional<MasteringDisplay> mastering_display;
};

/// Returns the line for the payload of a video metadata packet, or nothing if that is no valid
/// `colorInfo`. The line is empty if the packet states only BT.709, which players assume.
std::optional<std::string> encode_color_info_line(ByteSpan packet);

/// Returns the packet of `line`; no bytes if `line` is empty or invalid.
Bytes decode_color_info_line(std::string_view line);

/// `keyframe` has its configuration.
std::optional<ColorInfo> read_color_info(const MediaFrame& keyframe);

/// Adds `line` to `keyframe`, which has its configuration, unless it has that line or no room.
void insert_color_info_line(const std::string& line, MediaFrame& keyframe);

}  // namespace zephyr
