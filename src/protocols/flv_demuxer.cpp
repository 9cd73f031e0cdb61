#include "protocols/flv_demuxer.h"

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
  const size_t limit =
      packet.header.is_configuration ? FrameBuilder::max_record_bytes : max_frame_payload_bytes;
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
    builder_.set_record(track, packet.header.codec, packet.payload);
    return std::nullopt;
  }
  std::optional<BuiltFrame> frame = builder_.build_frame(
      packet.header.codec,
      {.track = track,
       .is_keyframe = packet.header.is_keyframe,
       .decode_time = timestamps_.unwrap_timestamp(timestamp_ms),
       .composition_offset = packet.header.composition_offset,
       .payload = body.get_slice(packet.payload.data() - body.data(), packet.payload.size())});
  skipped_count_ += frame ? 0 : 1;
  return frame ? std::optional(std::move(frame->media)) : std::nullopt;
}

}  // namespace zephyr
