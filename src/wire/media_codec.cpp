#include "wire/media_codec.h"

#include <array>

namespace zephyr {
namespace {

constexpr uint64_t audio_flag = 1;
constexpr uint64_t keyframe_flag = 2;
constexpr uint64_t configuration_flag = 4;
constexpr uint64_t audio_join_point_flag = 8;
constexpr uint64_t disposable_flag = 16;
/// The three bits from here on index `rendition_codes`.
constexpr int rendition_code_shift = 5;

struct RenditionCode {
  RenditionIndex rendition = 0;
  RenditionIndex rendition_count = 1;
};

constexpr std::array<RenditionCode, 8> rendition_codes{
    {{0, 1}, {0, 1}, {0, 2}, {1, 2}, {0, 3}, {1, 3}, {2, 3}, {0, 1}}};

uint64_t encode_live_flags(const MediaFrame& frame) {
  const uint64_t rendition_code = 2 * (frame.rendition_count - 1) + frame.rendition;
  return (frame.is_disposable ? disposable_flag : 0) | rendition_code << rendition_code_shift;
}

void write_header(ByteWriter& writer, const MediaFrame& frame, uint64_t extra_flags) {
  writer.write_uint<1>((frame.track == Track::audio ? audio_flag : 0) |
                       (frame.is_keyframe ? keyframe_flag : 0) |
                       (frame.is_audio_join_point ? audio_join_point_flag : 0) |
                       (frame.configuration ? configuration_flag : 0) | extra_flags);
  writer.write_signed_varint(frame.decode_time.count());
  writer.write_signed_varint(frame.composition_offset.count());
  if (frame.configuration) {
    writer.write_uint<1>(std::to_underlying(frame.configuration->video_codec));
    writer.write_length_prefixed(frame.configuration->video_record);
    writer.write_uint<1>(std::to_underlying(frame.configuration->audio_codec));
    writer.write_length_prefixed(frame.configuration->audio_record);
  }
}

Codec read_codec(ByteReader& reader) {
  const uint64_t value = reader.read_uint<1>();
  return value <= std::to_underlying(Codec::mp3) ? static_cast<Codec>(value) : Codec::opaque;
}

Duration read_timestamp(ByteReader& reader) {
  const int64_t value_us = reader.read_signed_varint();
  if (!check_timestamp(value_us, "timestamp")) {
    reader.invalidate();
  }
  return Duration(value_us);
}

}  // namespace

Result<void> check_timestamp(int64_t value_us, std::string_view name) {
  if (value_us > max_timestamp_us || value_us < -max_timestamp_us) {
    return make_error("{} is {}; its magnitude must not exceed {}", name, value_us,
                      max_timestamp_us);
  }
  return {};
}

void write_epoch(ByteWriter& writer, const Epoch& epoch) {
  writer.write_varint(epoch.generation);
  writer.write_uint<8>(epoch.start_nonce);
  writer.write_varint(epoch.attempt);
  writer.write_uint<8>(epoch.connection_id);
}

Epoch read_epoch(ByteReader& reader) {
  return {reader.read_varint(), reader.read_uint<8>(), static_cast<uint32_t>(reader.read_varint()),
          reader.read_uint<8>()};
}

void write_media_header(ByteWriter& writer, const MediaFrame& frame) {
  write_header(writer, frame, encode_live_flags(frame));
}

void write_recorded_media_header(ByteWriter& writer, const MediaFrame& frame) {
  write_header(writer, frame, 0);
}

Result<MediaFrame> parse_media_frame(const SharedBytes& bytes) {
  ByteReader reader(bytes.get_span());
  const uint64_t flags = reader.read_uint<1>();
  const RenditionCode code = rendition_codes[flags >> rendition_code_shift];
  MediaFrame frame{.track = (flags & audio_flag) != 0 ? Track::audio : Track::video,
                   .is_keyframe = (flags & keyframe_flag) != 0,
                   .is_audio_join_point = (flags & audio_join_point_flag) != 0,
                   .is_disposable = (flags & disposable_flag) != 0,
                   .rendition = code.rendition,
                   .rendition_count = code.rendition_count,
                   .decode_time = read_timestamp(reader),
                   .composition_offset = read_timestamp(reader)};
  if ((flags & configuration_flag) != 0) {
    frame.configuration = std::make_shared<const CodecConfiguration>(
        CodecConfiguration{read_codec(reader), to_bytes(reader.read_length_prefixed()),
                           read_codec(reader), to_bytes(reader.read_length_prefixed())});
  }
  if (!reader.is_valid()) {
    return make_error("media header is truncated or out of range in a {}-byte frame", bytes.size());
  }
  const size_t payload_size = reader.get_remaining().size();
  if (payload_size > max_frame_payload_bytes) {
    return make_error("frame payload has {} bytes; the limit is {}", payload_size,
                      max_frame_payload_bytes);
  }
  frame.payload = bytes.get_slice(bytes.size() - payload_size);
  return frame;
}

}  // namespace zephyr
