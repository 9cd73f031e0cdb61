#include "protocols/flv/flv_silence_generator.h"

#include "media/audio_format.h"
#include "protocols/flv/flv_tag.h"

namespace zephyr {
namespace {

/// Bounds the output for one video frame. The player fills an earlier gap itself.
constexpr Duration max_silence_duration = 1s;

Bytes serialize_silence(const MediaFrame& model, const AudioFormat& format) {
  Bytes body;
  ByteWriter writer(body);
  write_flv_media_header(writer, {.codec = model.configuration->audio_codec});
  writer.write_bytes(format.silent_frame);
  return body;
}

}  // namespace

void FlvSilenceGenerator::record_frame(MediaFrame frame, uint32_t timestamp_ms) {
  last_frame_ = std::move(frame);
  last_timestamp_ms_ = timestamp_ms;
  silent_frame_count_ = 0;
}

std::vector<FlvSilenceGenerator::AudioTag> FlvSilenceGenerator::fill_pause(uint32_t timestamp_ms) {
  const AudioFormat format =
      last_frame_.configuration ? parse_audio_format(last_frame_) : AudioFormat();
  if (format.silent_frame.empty()) {
    return {};
  }
  const Duration pause = 1ms * static_cast<int32_t>(timestamp_ms - last_timestamp_ms_);
  silent_frame_count_ = std::max<int64_t>(
      silent_frame_count_, (pause - max_silence_duration) / (format.compute_duration(1) + 1us));
  std::vector<AudioTag> tags;
  while (format.compute_duration(silent_frame_count_ + 1) <= pause) {
    const Duration offset = format.compute_duration(++silent_frame_count_);
    tags.push_back({last_timestamp_ms_ + static_cast<uint32_t>(offset / 1ms),
                    serialize_silence(last_frame_, format)});
  }
  return tags;
}

std::vector<FlvSilenceGenerator::AudioTag> FlvSilenceGenerator::create_transition(
    const std::shared_ptr<const CodecConfiguration>& configuration) {
  const CodecConfiguration* const previous = last_frame_.configuration.get();
  if (previous == nullptr || previous->audio_record == configuration->audio_record) {
    return {};
  }
  const bool is_aac =
      previous->audio_codec == Codec::aac && configuration->audio_codec == Codec::aac;
  const MediaFrame old_model = std::exchange(last_frame_, {});
  if (!is_aac) {
    return {};
  }
  const MediaFrame new_model{.track = Track::audio, .configuration = configuration};
  const AudioFormat old_format = parse_audio_format(old_model);
  const AudioFormat new_format = parse_audio_format(new_model);
  if (old_format.silent_frame.empty() || new_format.silent_frame.empty()) {
    return {};
  }
  // The frames of the new session may follow at once, so these take no time.
  const uint32_t timestamp_ms =
      last_timestamp_ms_ +
      static_cast<uint32_t>(old_format.compute_duration(silent_frame_count_) / 1ms);
  return {{timestamp_ms, serialize_silence(old_model, old_format)},
          {timestamp_ms, serialize_silence(new_model, new_format)}};
}

}  // namespace zephyr
