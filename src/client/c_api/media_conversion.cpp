#include "client/c_api/media_conversion.h"

#include "wire/media_codec.h"

namespace zephyr {
namespace {

static_assert(ZEPHYR_TRACK_AUDIO == std::to_underlying(Track::audio));
static_assert(ZEPHYR_CODEC_MP3 == std::to_underlying(Codec::mp3));

/// The records of all renditions fit into the 128 KiB that the native protocol allows for headers.
constexpr size_t max_record_bytes = size_t{20} << 10;

ZephyrBytes to_c_bytes(ByteSpan bytes) {
  return {bytes.data(), bytes.size()};
}

Duration convert_c_timestamp(int64_t value_us, std::string_view name) {
  get_value_or_throw(check_timestamp(value_us, name));
  return Duration(value_us);
}

MediaFrame copy_rendition(const ZephyrMediaFrame& frame) {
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

}  // namespace

Bytes copy_c_bytes(ZephyrBytes bytes, std::string_view name, size_t max_size) {
  if (bytes.size > max_size) {
    throw_error("{} has {} bytes; the limit is {}", name, bytes.size, max_size);
  }
  if (bytes.data == nullptr && bytes.size > 0) {
    throw_error("{}.data is NULL, but {}.size is {}", name, name, bytes.size);
  }
  return to_bytes({bytes.data, bytes.size});
}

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
  MediaFrame copy = copy_rendition(frame);
  if (frame.lower_rendition_count == 0) {
    return copy;
  }
  if (frame.lower_rendition_count >= max_rendition_count || frame.lower_renditions == nullptr) {
    throw_error("lower_rendition_count is {}; expected at most {}, in lower_renditions",
                frame.lower_rendition_count, max_rendition_count - 1);
  }
  std::vector<MediaFrame> renditions;
  renditions.reserve(frame.lower_rendition_count);
  for (size_t index = 0; index < frame.lower_rendition_count; ++index) {
    renditions.push_back(copy_rendition(frame.lower_renditions[index]));
  }
  copy.lower_renditions = std::make_shared<const std::vector<MediaFrame>>(std::move(renditions));
  if (copy.count_payload_bytes() > max_frame_payload_bytes) {
    throw_error("the renditions have {} bytes together; the limit is {}",
                copy.count_payload_bytes(), max_frame_payload_bytes);
  }
  return copy;
}

}  // namespace zephyr
