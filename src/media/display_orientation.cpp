#include "media/display_orientation.h"

#include "media/bit_reader.h"
#include "media/nal_units.h"
#include "media/sei_messages.h"

namespace zephyr {
namespace {

constexpr uint8_t display_orientation_message = 47;
/// The message's angle is counterclockwise, and has 16 bits for a full turn.
constexpr uint32_t quarter_turn_angle = 1 << 14;
constexpr size_t length_size = 4;

}  // namespace

DisplayOrientation DisplayOrientationReader::read_frame(const MediaFrame& frame,
                                                        const CodecConfiguration& configuration) {
  const std::optional<Bytes> message =
      find_sei_message(configuration.video_codec, configuration.video_record,
                       frame.payload.get_span(), display_orientation_message, SeiPosition::any);
  if (frame.is_keyframe || message) {
    persistent_orientation_ = {};
  }
  BitReader reader(message ? ByteSpan(*message) : ByteSpan());
  if (const bool is_cancellation = reader.read_bits(1) != 0; !message || is_cancellation) {
    return persistent_orientation_;
  }
  const uint32_t horizontal_flip = reader.read_bits(1);
  // A vertical flip is a horizontal one and half a turn.
  const uint32_t vertical_flip = reader.read_bits(1);
  const uint32_t counterclockwise_turns =
      (reader.read_bits(16) + quarter_turn_angle / 2) / quarter_turn_angle;
  const DisplayOrientation orientation{
      horizontal_flip != vertical_flip,
      static_cast<uint8_t>((4 - counterclockwise_turns + 2 * vertical_flip) % 4)};
  // HEVC has a flag. H.264 has a repetition period, whose code for 0 is a single 1.
  if ((reader.read_bits(1) != 0) == (configuration.video_codec == Codec::hevc)) {
    persistent_orientation_ = orientation;
  }
  return orientation;
}

Bytes insert_h264_rotation(ByteSpan payload, uint8_t quarter_turns) {
  ByteSpan slices = payload;
  for (ByteReader reader(payload); !slices.empty(); slices = reader.get_remaining()) {
    const ByteSpan unit = read_length_prefixed_unit(reader, length_size);
    if (unit.empty() || get_nal_unit_type(Codec::h264, unit[0]) <= h264_last_slice_type) {
      break;
    }
  }
  // ffmpeg ignores an angle of 0, and would apply the rotation of the container's first picture.
  const uint32_t angle = quarter_turns == 0 ? 1 : (4 - quarter_turns) * quarter_turn_angle;
  // A repetition period of 0, no extension, and the alignment bits.
  constexpr uint32_t message_end = 0b1'0'100;
  constexpr uint8_t message_size = 3;
  constexpr uint8_t trailing_bits = 0x80;
  Bytes output = to_bytes(payload.first(payload.size() - slices.size()));
  ByteWriter writer(output);
  writer.write_uint<length_size>(message_size + 4);
  writer.write_bytes(Bytes{h264_sei_unit_type, display_orientation_message, message_size});
  writer.write_uint<message_size>(angle << 5 | message_end);
  writer.write_uint<1>(trailing_bits);
  writer.write_bytes(slices);
  return output;
}

}  // namespace zephyr
