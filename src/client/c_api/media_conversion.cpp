#include "client/c_api/media_conversion.h"

#include "base/error.h"

namespace zephyr {
namespace {

static_assert(ZEPHYR_TRACK_AUDIO == std::to_underlying(Track::audio));
static_assert(ZEPHYR_CODEC_MP3 == std::to_underlying(Codec::mp3));

/// Two records fit into the 128 KiB that the native protocol allows for a frame's header.
constexpr size_t max_record_bytes = size_t{60} << 10;
/// An edge accepts timestamps within this distance from 0.
constexpr int64_t max_timestamp_us = int64_t{1} << 50;

ZephyrBytes to_c_bytes(ByteSpan bytes) {
  return {bytes.data(), bytes.size()};
}

Bytes copy_c_bytes(ZephyrBytes bytes, std::string_view name, size_t max_size) {
  if (bytes.size > max_size) {
    throw_error("{} has {} bytes; the limit is {}", name, bytes.size, max_size);
  }
  if (bytes.data == nullptr && bytes.size > 0) {
    throw_error("{}.data is NULL, but {}.size is {}", name, name, bytes.size);
  }
  return to_bytes({bytes.data, bytes.size});
}

template <typename Enum>
Enum convert_c_enum(uint8_t value, std::string_view name, Enum max_value) {
  if (value > std::to_underlying(max_value)) {
    throw_error("{} is {}; expected 0 to {}", name, value, std::to_underlying(max_value));
  }
  return static_cast<Enum>(value);
}

Duration convert_c_timestamp(int64_t value_us, std::string_view name) {
  if (value_us > max_timestamp_us || value_us < -max_timestamp_us) {
    throw_error("{} is {}; its magnitude must not exceed {}", name, value_us, max_timestamp_us);
  }
  return Duration(value_us);
}

}  // namespace

ZephyrEpoch to_c_epoch(const Epoch& epoch) {
  return {epoch.generation, epoch.start_nonce, epoch.attempt, epoch.connection_id};
}

ZephyrMediaFrame to_c_frame(const MediaFrame& frame, ZephyrCodecConfiguration& configuration) {
  if (const CodecConfiguration* source = frame.configuration.get()) {
    configuration = {std::to_underlying(source->video_codec), to_c_bytes(source->video_record),
                     std::to_underlying(source->audio_codec), to_c_bytes(source->audio_record)};
  }
  return {.track = std::to_underlying(frame.track),
          .is_keyframe = frame.is_keyframe,
          .is_disposable = frame.is_disposable,
          .decode_time_us = frame.decode_time.count(),
          .composition_offset_us = frame.composition_offset.count(),
          .configuration = frame.configuration ? &configuration : nullptr,
          .payload = to_c_bytes(frame.payload.get_span())};
}

MediaFrame copy_c_frame(const ZephyrMediaFrame& frame) {
  MediaFrame copy{
      .track = convert_c_enum(frame.track, "track", Track::audio),
      .is_keyframe = frame.is_keyframe,
      .is_disposable = frame.is_disposable,
      .decode_time = convert_c_timestamp(frame.decode_time_us, "decode_time_us"),
      .composition_offset =
          convert_c_timestamp(frame.composition_offset_us, "composition_offset_us"),
      .payload = SharedBytes(copy_c_bytes(frame.payload, "payload", max_frame_payload_bytes))};
  if (const ZephyrCodecConfiguration* source = frame.configuration) {
    copy.configuration = std::make_shared<const CodecConfiguration>(
        CodecConfiguration{convert_c_enum(source->video_codec, "video_codec", Codec::mp3),
                           copy_c_bytes(source->video_record, "video_record", max_record_bytes),
                           convert_c_enum(source->audio_codec, "audio_codec", Codec::mp3),
                           copy_c_bytes(source->audio_record, "audio_record", max_record_bytes)});
  } else if (frame.is_keyframe) {
    throw_error("configuration is NULL; every keyframe requires one");
  }
  return copy;
}

}  // namespace zephyr
