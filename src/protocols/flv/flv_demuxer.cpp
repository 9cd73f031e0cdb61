#include "protocols/flv/flv_demuxer.h"

#include "protocols/flv/amf0.h"
#include "protocols/flv/flv_color_info.h"

namespace zephyr {
namespace {

/// Bounds the cost of parsing; an index of keyframes can make metadata larger.
constexpr size_t max_script_tag_bytes = 64 << 10;

/// Encoders write a codec id as a number, or as the text of a FourCC.
uint32_t parse_codec_id(const AmfValue& value) {
  const double number = get_amf_number(value);
  return number > 0 && number <= UINT32_MAX ? static_cast<uint32_t>(number)
                                            : make_fourcc(get_amf_string(value));
}

}  // namespace

void FlvDemuxer::parse_script_tag(ByteSpan body) {
  if (body.size() > max_script_tag_bytes) {
    return;
  }
  const std::vector<AmfValue> values = parse_amf_values(body).value_or(std::vector<AmfValue>());
  // Over RTMP, `@setDataFrame` precedes the name.
  if (values.size() < 2 || get_amf_string(values[values.size() - 2]) != "onMetaData") {
    return;
  }
  for (const Track track : {Track::video, Track::audio}) {
    const AmfValue& id =
        get_amf_property(values.back(), track == Track::video ? "videocodecid" : "audiocodecid");
    if (const Codec codec = find_flv_codec(track, parse_codec_id(id)); codec != Codec::none) {
      builder_.announce_track(track, codec);
    }
  }
}

Result<std::optional<MediaFrame>> FlvDemuxer::parse_tag(Track track, uint32_t timestamp_ms,
                                                        const SharedBytes& body) {
  const auto parsed = parse_flv_media(track, body.get_span());
  if (!parsed || parsed->payload.empty()) {
    ++skipped_count_;
    return std::nullopt;
  }
  const FlvMediaPacket& packet = *parsed;
  if (packet.header.is_metadata) {
    const std::optional<std::string> line = encode_color_info_line(packet.payload);
    skipped_count_ += line ? 0 : 1;
    color_info_line_ = line.value_or(color_info_line_);
    return std::nullopt;
  }
  if (packet.header.codec == Codec::none) {
    ++skipped_count_;
    if (!std::exchange(has_reported_codec_[std::to_underlying(track)], true)) {
      codec_problem_ =
          fmt::format("the {} codec {} is not supported; encode with {}", get_track_name(track),
                      describe_flv_codec(track, *packet.header.codec_id),
                      track == Track::video ? "H.264 (-c:v libx264), HEVC or AV1"
                                            : "AAC (-c:a aac), Opus or MP3");
    }
    return std::nullopt;
  }
  const size_t limit =
      packet.header.is_configuration ? FrameBuilder::max_record_bytes : max_frame_payload_bytes;
  if (packet.payload.size() > limit) {
    return make_error("a {} has {} bytes; the limit is {}",
                      packet.header.is_configuration ? "configuration record" : "frame",
                      packet.payload.size(), limit);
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
  if (frame && track == Track::video && frame->media.is_keyframe && !color_info_line_.empty()) {
    insert_color_info_line(color_info_line_, frame->media);
  }
  return frame ? std::optional(std::move(frame->media)) : std::nullopt;
}

}  // namespace zephyr
