#include "media/recovery_point.h"

#include "base/byte_codec.h"
#include "media/nal_units.h"

namespace zephyr {
namespace {

constexpr uint8_t h264_last_slice_type = 5;
constexpr uint8_t h264_sei = 6;
constexpr uint8_t h264_reference_mask = 0x60;
constexpr uint8_t hevc_last_non_reference_type = 14;
constexpr uint8_t hevc_last_slice_type = 31;
constexpr uint8_t hevc_last_parameter_set_type = 34;
constexpr uint8_t hevc_prefix_sei = 39;
constexpr uint64_t recovery_point_message = 6;
/// Of the byte that holds the size of a NAL unit's length field.
constexpr size_t avc_length_size_offset = 4;
constexpr size_t hevc_length_size_offset = 21;

Bytes remove_emulation_prevention(ByteSpan bytes) {
  Bytes output;
  output.reserve(bytes.size());
  size_t zero_count = 0;
  for (const uint8_t byte : bytes) {
    if (zero_count < 2 || byte != 3) {
      output.push_back(byte);
    }
    zero_count = byte == 0 ? zero_count + 1 : 0;
  }
  return output;
}

/// Reads an SEI message's type or size: a sum of bytes, of which all but the last are 255.
uint64_t read_sei_number(ByteReader& reader) {
  uint64_t sum = 0;
  for (uint64_t part = 0xff; part == 0xff; sum += part) {
    part = reader.read_uint<1>();
  }
  return sum;
}

bool contains_recovery_point_message(ByteSpan sei_body) {
  const Bytes messages = remove_emulation_prevention(sei_body);
  for (ByteReader reader(messages); !reader.get_remaining().empty();) {
    const uint64_t type = read_sei_number(reader);
    reader.read_bytes(read_sei_number(reader));
    if (type == recovery_point_message && reader.is_valid()) {
      return true;
    }
  }
  return false;
}

}  // namespace

size_t read_length_size(Codec codec, ByteSpan record) {
  const size_t offset = codec == Codec::hevc ? hevc_length_size_offset : avc_length_size_offset;
  return record.size() > offset ? (record[offset] & 3) + 1 : 4;
}

bool has_recovery_point(Codec codec, ByteSpan record, ByteSpan payload) {
  if (codec != Codec::h264 && codec != Codec::hevc) {
    return false;
  }
  const bool is_hevc = codec == Codec::hevc;
  const size_t length_size = read_length_size(codec, record);
  const size_t header_size = is_hevc ? 2 : 1;
  for (ByteReader reader(payload); !reader.get_remaining().empty();) {
    const ByteSpan unit = read_length_prefixed_unit(reader, length_size);
    if (unit.size() < header_size) {
      continue;
    }
    // SEI messages precede the slices.
    const uint8_t type = get_nal_unit_type(codec, unit[0]);
    if (type <= (is_hevc ? hevc_last_slice_type : h264_last_slice_type)) {
      break;
    }
    if (type == (is_hevc ? hevc_prefix_sei : h264_sei) &&
        contains_recovery_point_message(unit.subspan(header_size))) {
      return true;
    }
  }
  return false;
}

bool is_unreferenced_picture(Codec codec, ByteSpan record, ByteSpan payload) {
  if (codec != Codec::h264 && codec != Codec::hevc) {
    return false;
  }
  const size_t length_size = read_length_size(codec, record);
  for (ByteReader reader(payload); !reader.get_remaining().empty();) {
    const ByteSpan unit = read_length_prefixed_unit(reader, length_size);
    if (unit.size() < 2) {
      continue;
    }
    // The first slice stands for all; a parameter set before it is needed by later pictures.
    const uint8_t type = get_nal_unit_type(codec, unit[0]);
    if (codec == Codec::h264 &&
        (type <= h264_last_slice_type || (unit[0] & h264_reference_mask) != 0)) {
      return (unit[0] & h264_reference_mask) == 0;
    }
    if (codec == Codec::hevc && type <= hevc_last_parameter_set_type) {
      // A higher temporal layer may reference a sub-layer non-reference picture.
      const int layer_count =
          record.size() > hevc_length_size_offset ? record[hevc_length_size_offset] >> 3 & 7 : 0;
      return type <= hevc_last_non_reference_type && type % 2 == 0 && (unit[1] & 7) == layer_count;
    }
  }
  return false;
}

Bytes encode_recovery_prefix(const MediaFrame& frame, const CodecConfiguration& configuration) {
  const Bytes& record = configuration.video_record;
  if (!frame.is_keyframe || frame.track != Track::video ||
      configuration.video_codec != Codec::h264 || frame.composition_offset != Duration::zero() ||
      !has_recovery_point(Codec::h264, record, frame.payload.get_span())) {
    return {};
  }
  // One byte: a `recovery_frame_cnt` of 0 and an exact match. The trailing bits follow.
  constexpr uint8_t unit[] = {h264_sei, recovery_point_message, 1, 0xc4, 0x80};
  constexpr size_t max_length_size = 4;
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<max_length_size>(sizeof(unit));
  writer.write_bytes(unit);
  return to_bytes(ByteSpan(bytes).last(read_length_size(Codec::h264, record) + sizeof(unit)));
}

}  // namespace zephyr
