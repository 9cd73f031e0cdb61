#include "protocols/flv_demuxer.h"

#include "protocols/parameter_sets.h"

namespace zephyr {

Result<std::optional<MediaFrame>> FlvDemuxer::parse_tag(Track track, uint32_t timestamp_ms,
                                                        const SharedBytes& body) {
  const auto parsed = parse_flv_media(track, body.get_span());
  if (!parsed) {
    return std::unexpected(parsed.error());
  }
  if (!*parsed) {
    ++skipped_count_;
    return std::nullopt;
  }
  const FlvMediaPacket& packet = **parsed;
  const size_t limit = packet.header.is_configuration ? max_record_bytes : max_frame_payload_bytes;
  if (packet.payload.size() > limit) {
    return make_error("a {} has {} bytes; the limit is {}",
                      packet.header.is_configuration ? "configuration record" : "frame",
                      packet.payload.size(), limit);
  }
  if (packet.payload.empty()) {
    ++skipped_count_;
    return std::nullopt;
  }
  if (packet.header.is_configuration) {
    set_record(track, packet.header.codec, packet.payload);
    return std::nullopt;
  }
  if (!(track == Track::video ? prepare_video_frame(packet)
                              : prepare_audio_frame(packet.header.codec))) {
    ++skipped_count_;
    return std::nullopt;
  }

  MediaFrame frame{
      .track = track,
      .is_keyframe = packet.header.is_keyframe,
      .decode_time = unwrap_timestamp(timestamp_ms),
      .composition_offset = packet.header.composition_offset,
      .payload = body.get_slice(packet.payload.data() - body.data(), packet.payload.size())};
  if (configuration_->video_codec == Codec::none &&
      (!audio_keyframe_time_ ||
       std::chrono::abs(frame.decode_time - *audio_keyframe_time_) >= audio_keyframe_interval)) {
    audio_keyframe_time_ = frame.decode_time;
    frame.is_keyframe = true;
  }
  if (std::exchange(is_configuration_changed_, false) || frame.is_keyframe) {
    frame.configuration = configuration_;
  }
  return frame;
}

bool FlvDemuxer::prepare_video_frame(const FlvMediaPacket& packet) {
  const Codec codec = packet.header.codec;
  if (packet.header.is_keyframe) {
    const ByteSpan record =
        codec == configuration_->video_codec ? ByteSpan(configuration_->video_record) : ByteSpan();
    const auto updated_record = update_decoder_record(codec, record, packet.payload);
    if (updated_record && updated_record->size() <= max_record_bytes) {
      set_record(Track::video, codec, *updated_record);
    }
    has_video_started_ = codec == configuration_->video_codec;
  }
  return has_video_started_ && codec == configuration_->video_codec;
}

bool FlvDemuxer::prepare_audio_frame(Codec codec) {
  // Only AAC cannot be decoded without a record.
  if (codec != configuration_->audio_codec && codec != Codec::aac) {
    set_record(Track::audio, codec, {});
  }
  return codec == configuration_->audio_codec;
}

void FlvDemuxer::set_record(Track track, Codec codec, ByteSpan record) {
  CodecConfiguration updated = *configuration_;
  (track == Track::video ? updated.video_codec : updated.audio_codec) = codec;
  (track == Track::video ? updated.video_record : updated.audio_record) = to_bytes(record);
  if (updated != *configuration_) {
    configuration_ = std::make_shared<const CodecConfiguration>(std::move(updated));
    is_configuration_changed_ = true;
  }
}

Duration FlvDemuxer::unwrap_timestamp(uint32_t timestamp_ms) {
  if (!timestamp_ms_) {
    timestamp_ms_ = timestamp_ms;
  }
  // Encoders wrap at 2^31 or at 2^32; the signed 31-bit difference is right for both.
  const uint32_t difference = timestamp_ms - static_cast<uint32_t>(*timestamp_ms_);
  *timestamp_ms_ += static_cast<int32_t>(difference << 1) >> 1;
  // Keeps a publisher that only jumps within the range that the backbone's frame header accepts.
  *timestamp_ms_ %= int64_t{1} << 40;
  return std::chrono::milliseconds(*timestamp_ms_);
}

}  // namespace zephyr
