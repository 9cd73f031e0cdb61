#include "wire/media_packet.h"

#include "wire/media_codec.h"

namespace zephyr {
namespace {

/// Holds the headers of a frame without a codec configuration.
constexpr size_t typical_header_bytes = 96;

/// Bounds a sequence number, a count or a duration, so that a sum cannot overflow.
uint64_t read_bounded_varint(ByteReader& reader) {
  const uint64_t value = reader.read_varint();
  if (value >> 62 != 0) {
    reader.invalidate();
  }
  return value;
}

}  // namespace

BodyList build_frame_bodies(const BodyPrefix& prefix, const Frame& frame,
                            size_t max_fragment_bytes) {
  Bytes headers;
  headers.reserve(typical_header_bytes);
  ByteWriter writer(headers);
  write_body_prefix(writer, prefix);
  write_epoch(writer, frame.epoch);
  writer.write_varint(frame.sequence.value);
  const size_t body_head_size = headers.size();
  write_media_header(writer, frame.media);
  return build_fragment_bodies(ByteSpan(headers).first(body_head_size),
                               ByteSpan(headers).subspan(body_head_size),
                               frame.media.payload.get_span(), max_fragment_bytes);
}

SharedBytes build_watermark_body(const BodyPrefix& prefix, const Watermark& watermark) {
  Bytes body;
  ByteWriter writer(body);
  write_body_prefix(writer, prefix);
  write_epoch(writer, watermark.epoch);
  writer.write_varint(watermark.first_skipped.value);
  writer.write_varint(watermark.end - watermark.first_skipped);
  writer.write_uint<1>(std::to_underlying(watermark.skip_reason));
  writer.write_uint<1>(watermark.state == SessionState::closed ? 1 : 0);
  writer.write_uint<1>(std::to_underlying(watermark.state));
  writer.write_varint(watermark.silence.count());
  return SharedBytes(std::move(body));
}

std::optional<FrameFragment> parse_frame_fragment(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  read_body_prefix(reader);
  FrameFragment fragment{
      read_epoch(reader), {read_bounded_varint(reader)}, read_fragment(reader, body)};
  return reader.is_valid() ? std::optional(std::move(fragment)) : std::nullopt;
}

std::optional<Watermark> parse_watermark(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  read_body_prefix(reader);
  Watermark watermark{read_epoch(reader), {read_bounded_varint(reader)}};
  watermark.end = watermark.first_skipped + read_bounded_varint(reader);
  watermark.skip_reason = static_cast<GapReason>(reader.read_uint<1>());
  // Repeats whether the state is `closed`.
  reader.read_uint<1>();
  watermark.state = static_cast<SessionState>(reader.read_uint<1>());
  watermark.silence = Duration(read_bounded_varint(reader));
  const bool is_valid = reader.is_valid() && watermark.skip_reason <= GapReason::overload &&
                        watermark.state <= SessionState::closed;
  return is_valid ? std::optional(watermark) : std::nullopt;
}

}  // namespace zephyr
