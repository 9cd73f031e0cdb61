#include "media/metadata_units.h"

#include "media/nal_units.h"
#include "media/sei_messages.h"

namespace zephyr {
namespace {

constexpr uint8_t unregistered_user_data_message = 5;
constexpr uint8_t metadata_trailing_bits = 0x80;
constexpr uint8_t av1_frame_header_type = 3;
constexpr uint8_t av1_metadata_type = 5;
constexpr uint8_t av1_frame_type = 6;
/// The first of the metadata types that are reserved for private use.
constexpr uint8_t av1_private_metadata = 6;
constexpr uint8_t obu_has_size_flag = 2;
constexpr uint8_t obu_has_extension_flag = 4;

/// These read a unit that precedes the picture, or else return nothing. The result is the content
/// of a unit of the type that carries metadata, and otherwise empty.
std::optional<ByteSpan> read_prefix_obu(ByteReader& reader) {
  const uint64_t header = reader.read_uint<1>();
  const uint64_t type = header >> 3 & 0xf;
  reader.read_bytes((header & obu_has_extension_flag) != 0 ? 1 : 0);
  uint64_t size = 0;
  for (uint64_t shift = 0, part = 0x80; part >= 0x80 && shift < 56; shift += 7) {
    part = reader.read_uint<1>();
    size |= (part & 0x7f) << shift;
  }
  const ByteSpan body = reader.read_bytes(size);
  if (!reader.is_valid() || (header & obu_has_size_flag) == 0 || type == av1_frame_header_type ||
      type == av1_frame_type) {
    return std::nullopt;
  }
  const bool is_private =
      type == av1_metadata_type && body.size() >= 2 && body[0] == av1_private_metadata;
  return is_private ? body.subspan(1, body.size() - 2) : ByteSpan();
}

std::optional<ByteSpan> read_prefix_nal_unit(ByteReader& reader, VideoUnitFormat format) {
  const bool is_hevc = format.codec == Codec::hevc;
  const ByteSpan unit = read_length_prefixed_unit(reader, format.length_size);
  const uint8_t type = unit.empty() ? 0 : get_nal_unit_type(format.codec, unit[0]);
  if (type <= (is_hevc ? hevc_last_slice_type : h264_last_slice_type)) {
    return std::nullopt;
  }
  ByteReader message(unit);
  message.read_bytes(is_hevc ? 2 : 1);
  const bool is_user_data = type == (is_hevc ? hevc_prefix_sei_unit_type : h264_sei_unit_type) &&
                            read_sei_number(message) == unregistered_user_data_message;
  return is_user_data ? message.read_bytes(read_sei_number(message)) : ByteSpan();
}

std::optional<ByteSpan> read_prefix_unit(ByteReader& reader, VideoUnitFormat format) {
  return format.codec == Codec::av1 ? read_prefix_obu(reader)
                                    : read_prefix_nal_unit(reader, format);
}

/// Returns the bytes that precede a unit's content of `content_size` bytes.
Bytes serialize_metadata_header(VideoUnitFormat format, size_t content_size) {
  if (format.codec == Codec::av1) {
    Bytes header{av1_metadata_type << 3 | obu_has_size_flag};
    for (size_t size = content_size + 2; size > 0; size >>= 7) {
      header.push_back(static_cast<uint8_t>((size & 0x7f) | (size >= 0x80 ? 0x80 : 0)));
    }
    header.push_back(av1_private_metadata);
    return header;
  }
  Bytes header = format.codec == Codec::hevc ? Bytes{hevc_prefix_sei_unit_type << 1, 1}
                                             : Bytes{h264_sei_unit_type};
  header.push_back(unregistered_user_data_message);
  header.insert(header.end(), content_size / 0xff, 0xff);
  header.push_back(static_cast<uint8_t>(content_size % 0xff));
  Bytes output;
  for (int shift = 8 * (format.length_size - 1); shift >= 0; shift -= 8) {
    output.push_back(static_cast<uint8_t>((header.size() + content_size + 1) >> shift));
  }
  ByteWriter(output).write_bytes(header);
  return output;
}

}  // namespace

VideoUnitFormat VideoUnitFormat::from_configuration(const CodecConfiguration& configuration) {
  const size_t size = read_length_size(configuration.video_codec, configuration.video_record);
  return {configuration.video_codec, static_cast<uint8_t>(size)};
}

Bytes insert_metadata_lines(VideoUnitFormat format, ByteSpan payload,
                            std::span<const std::string> lines, std::string_view identifier) {
  ByteSpan picture = payload;
  for (ByteReader reader(payload); read_prefix_unit(reader, format);) {
    picture = reader.get_remaining();
  }
  Bytes output = to_bytes(payload.first(payload.size() - picture.size()));
  ByteWriter writer(output);
  for (const std::string& line : lines) {
    writer.write_bytes(serialize_metadata_header(format, identifier.size() + line.size()));
    writer.write_bytes(to_byte_span(identifier));
    writer.write_bytes(to_byte_span(line));
    writer.write_uint<1>(metadata_trailing_bits);
  }
  writer.write_bytes(picture);
  return output;
}

std::vector<std::string_view> find_metadata_lines(VideoUnitFormat format, ByteSpan payload,
                                                  std::string_view identifier) {
  std::vector<std::string_view> lines;
  ByteReader reader(format.carries_metadata() ? payload : ByteSpan());
  while (const std::optional<ByteSpan> content = read_prefix_unit(reader, format)) {
    if (const std::string_view text = to_string_view(*content); text.starts_with(identifier)) {
      lines.push_back(text.substr(identifier.size()));
    }
  }
  return lines;
}

std::string_view find_color_info_line(const CodecConfiguration& configuration, ByteSpan payload) {
  const std::vector<std::string_view> lines = find_metadata_lines(
      VideoUnitFormat::from_configuration(configuration), payload, color_info_identifier);
  return lines.empty() ? std::string_view() : lines.back();
}

}  // namespace zephyr
