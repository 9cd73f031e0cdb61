#include "protocols/flv/flv_color_info.h"

#include <absl/strings/escaping.h>

#include <cmath>
#include <limits>

#include "media/metadata_units.h"
#include "protocols/flv/amf0.h"

namespace zephyr {
namespace {

/// A packet with every field has about 400 bytes.
constexpr size_t max_color_info_bytes = 1024;
/// Exceeds the size of the line's unit.
constexpr size_t max_color_info_unit_bytes = 2 * max_color_info_bytes;
constexpr uint16_t bt709_code_point = 1;
constexpr double chromaticity_scale = 50'000;
constexpr double luminance_scale = 10'000;

template <typename Integer>
Integer read_scaled_property(const AmfValue& object, const std::string& name, double scale = 1) {
  const double value = std::round(get_amf_number(get_amf_property(object, name)) * scale);
  return value > 0 && value <= std::numeric_limits<Integer>::max() ? static_cast<Integer>(value)
                                                                   : 0;
}

uint16_t read_code_point(const AmfValue& configuration, const std::string& name) {
  return holds_alternative<double>(get_amf_property(configuration, name))
             ? read_scaled_property<uint16_t>(configuration, name)
             : ColorInfo::unspecified;
}

std::optional<ColorInfo> parse_color_info(ByteSpan packet) {
  if (packet.size() > max_color_info_bytes) {
    return std::nullopt;
  }
  const std::vector<AmfValue> values = parse_amf_values(packet).value_or(std::vector<AmfValue>());
  if (values.size() < 2 || get_amf_string(values[0]) != "colorInfo") {
    return std::nullopt;
  }
  const AmfValue& configuration = get_amf_property(values[1], "colorConfig");
  ColorInfo info{read_code_point(configuration, "colorPrimaries"),
                 read_code_point(configuration, "transferCharacteristics"),
                 read_code_point(configuration, "matrixCoefficients")};
  if (const AmfValue& levels = get_amf_property(values[1], "hdrCll");
      holds_alternative<AmfObject>(levels)) {
    info.light_levels = {read_scaled_property<uint16_t>(levels, "maxCLL"),
                         read_scaled_property<uint16_t>(levels, "maxFall")};
  }
  if (const AmfValue& display = get_amf_property(values[1], "hdrMdcv");
      holds_alternative<AmfObject>(display)) {
    ColorInfo::MasteringDisplay& output =
        info.mastering_display.emplace(ColorInfo::MasteringDisplay{});
    size_t index = 0;
    for (const std::string point : {"green", "blue", "red", "whitePoint"}) {
      for (const char axis : {'X', 'Y'}) {
        output.chromaticities.at(index++) =
            read_scaled_property<uint16_t>(display, point + axis, chromaticity_scale);
      }
    }
    output.max_luminance = read_scaled_property<uint32_t>(display, "maxLuminance", luminance_scale);
    output.min_luminance = read_scaled_property<uint32_t>(display, "minLuminance", luminance_scale);
  }
  return info;
}

}  // namespace

std::optional<std::string> encode_color_info_line(ByteSpan packet) {
  const std::optional<ColorInfo> info = parse_color_info(packet);
  if (!info) {
    return std::nullopt;
  }
  const bool is_default =
      !info->light_levels && !info->mastering_display &&
      std::ranges::all_of(
          std::array{info->primaries, info->transfer, info->matrix}, [](uint16_t code_point) {
            return code_point == bt709_code_point || code_point == ColorInfo::unspecified;
          });
  return is_default ? "" : absl::Base64Escape(std::string(to_string_view(packet)));
}

Bytes decode_color_info_line(std::string_view line) {
  std::string packet;
  return line.size() <= max_color_info_unit_bytes &&
                 absl::Base64Unescape(std::string(line), &packet) &&
                 parse_color_info(to_byte_span(packet))
             ? to_bytes(to_byte_span(packet))
             : Bytes();
}

std::optional<ColorInfo> read_color_info(const MediaFrame& keyframe) {
  return parse_color_info(decode_color_info_line(
      find_color_info_line(*keyframe.configuration, keyframe.payload.get_span())));
}

void insert_color_info_line(const std::string& line, MediaFrame& keyframe) {
  const auto format = VideoUnitFormat::from_configuration(*keyframe.configuration);
  const ByteSpan payload = keyframe.payload.get_span();
  if (format.carries_metadata() &&
      payload.size() + max_color_info_unit_bytes <= max_frame_payload_bytes &&
      find_color_info_line(*keyframe.configuration, payload) != line) {
    keyframe.payload =
        SharedBytes(insert_metadata_lines(format, payload, {&line, 1}, color_info_identifier));
  }
}

}  // namespace zephyr
