#include "wire/media_packet.h"

#include "wire/media_codec.h"

namespace zephyr {
namespace {

/// Holds the headers of a frame without a codec configuration.
constexpr size_t typical_header_bytes = 96;

/// Bounds a sequence number or a count, so that their sum cannot overflow.
uint64_t read_frame_number(ByteReader& reader) {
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

SharedBytes build_gap_notice_body(const BodyPrefix& prefix, const GapNotice& notice) {
  Bytes body;
  ByteWriter writer(body);
  write_body_prefix(writer, prefix);
  write_epoch(writer, notice.epoch);
  writer.write_varint(notice.first.value);
  writer.write_varint(notice.count);
  writer.write_uint<1>(std::to_underlying(notice.reason));
  if (notice.is_final) {
    writer.write_uint<1>(1);
  }
  return SharedBytes(std::move(body));
}

std::optional<FrameFragment> parse_frame_fragment(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  read_body_prefix(reader);
  FrameFragment fragment{
      read_epoch(reader), {read_frame_number(reader)}, read_fragment(reader, body)};
  return reader.is_valid() ? std::optional(std::move(fragment)) : std::nullopt;
}

std::optional<GapNotice> parse_gap_notice(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  read_body_prefix(reader);
  const GapNotice notice{read_epoch(reader),
                         {read_frame_number(reader)},
                         read_frame_number(reader),
                         static_cast<GapReason>(reader.read_uint<1>()),
                         !reader.get_remaining().empty() && reader.read_uint<1>() != 0};
  const bool is_valid = reader.is_valid() && notice.reason <= GapReason::overload;
  return is_valid ? std::optional(notice) : std::nullopt;
}

}  // namespace zephyr
