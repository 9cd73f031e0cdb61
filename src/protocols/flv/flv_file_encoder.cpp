#include "protocols/flv/flv_file_encoder.h"

namespace zephyr {
namespace {

constexpr size_t size_field_size = 4;

}  // namespace

void FlvFileEncoder::write_start(const Frame& /*first_frame*/, OutputBatch& output) {
  output.append_copy(serialize_flv_file_header(get_tracks()));
}

void FlvFileEncoder::write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                               OutputBatch& output) {
  Bytes tag;
  ByteWriter writer(tag);
  write_flv_tag_header(writer, type, timestamp_ms, body.size());
  writer.write_bytes(body);
  writer.write_uint<size_field_size>(tag.size());
  output.append_copy(tag);
}

void FlvFileEncoder::write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                                     OutputBatch& output) {
  const MediaFrame& media = frame.frame->media;
  // The shared header ends with the size field, which follows the payload.
  const ByteSpan framing = frame.get_header(WireFormat::flv, [&](Bytes& header) {
    Bytes media_header = serialize_media_header(frame);
    ByteWriter(media_header).write_bytes(create_payload_prefix(frame));
    const size_t body_size = media_header.size() + media.payload.size();
    ByteWriter writer(header);
    write_flv_tag_header(writer, to_flv_tag_type(media.track), timestamp_ms, body_size);
    writer.write_bytes(media_header);
    writer.write_uint<size_field_size>(flv_tag_header_size + body_size);
  });
  output.append_copy(framing.first(framing.size() - size_field_size));
  output.append_shared(media.payload);
  output.append_copy(framing.last(size_field_size));
}

}  // namespace zephyr
