#include "media/recovery_point.h"

#include "base/byte_codec.h"
#include "media/nal_units.h"
#include "media/sei_messages.h"

namespace zephyr {
namespace {

constexpr uint8_t h264_reference_mask = 0x60;
constexpr uint8_t hevc_last_non_reference_type = 14;
constexpr uint8_t hevc_last_parameter_set_type = 34;
constexpr uint64_t recovery_point_message = 6;

}  // namespace

bool has_recovery_point(Codec codec, ByteSpan record, ByteSpan payload) {
  return find_sei_message(codec, record, payload, recovery_point_message,
                          SeiPosition::before_slices)
      .has_value();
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
  constexpr uint8_t unit[] = {h264_sei_unit_type, recovery_point_message, 1, 0xc4, 0x80};
  constexpr size_t max_length_size = 4;
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<max_length_size>(sizeof(unit));
  writer.write_bytes(unit);
  return to_bytes(ByteSpan(bytes).last(read_length_size(Codec::h264, record) + sizeof(unit)));
}

}  // namespace zephyr
