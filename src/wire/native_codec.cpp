#include "wire/native_codec.h"

#include <boost/endian/conversion.hpp>

#include "base/byte_codec.h"
#include "wire/media_codec.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

constexpr size_t header_size = std::tuple_size_v<NativeHeader>;
constexpr size_t max_packet_bytes = 1500;
/// A larger reassembly buffer is released after use.
constexpr size_t retained_buffer_bytes = size_t{256} << 10;

constexpr uint64_t has_segment_flag = 1;
constexpr uint64_t first_frame_flag = 2;
constexpr uint64_t last_frame_flag = 4;
constexpr uint64_t has_renditions_flag = 8;
constexpr uint64_t has_unstored_count_flag = 16;

/// Appends a message whose body `write_body` writes.
void append_message(Bytes& output, NativeMessageType type, ChannelId channel,
                    const auto& write_body) {
  const size_t start = output.size();
  output.resize(start + header_size);
  ByteWriter writer(output);
  write_body(writer);
  std::ranges::copy(encode_native_header(type, channel, output.size() - start - header_size),
                    output.data() + start);
}

/// Completes `frame` with the media that follows `reader`'s position in `body`.
template <typename FrameType>
Result<FrameType> add_remaining_media(FrameType frame, const ByteReader& reader,
                                      const SharedBytes& body) {
  if (!reader.is_valid()) {
    return make_error("frame message of {} bytes is truncated", body.size());
  }
  Result<MediaFrame> media =
      parse_media_frame(body.get_slice(body.size() - reader.get_remaining().size()));
  if (!media) {
    return std::unexpected(media.error());
  }
  frame.media = std::move(*media);
  return frame;
}

/// `parse_media_frame` has no such limit, because it also reads segments that are already stored.
Result<void> check_record_sizes(const MediaFrame& frame) {
  const size_t size = frame.configuration ? std::max(frame.configuration->video_record.size(),
                                                     frame.configuration->audio_record.size())
                                          : 0;
  if (size > max_codec_record_bytes) {
    return make_error("a decoder configuration record has {} bytes; the limit is {}", size,
                      max_codec_record_bytes);
  }
  return {};
}

/// Writes a count, and each frame with its length.
void write_lower_renditions(ByteWriter& writer, std::span<const MediaFrame> frames) {
  writer.write_uint<1>(frames.size());
  for (const MediaFrame& frame : frames) {
    Bytes header;
    ByteWriter header_writer(header);
    write_media_header(header_writer, frame);
    writer.write_varint(header.size() + frame.payload.size());
    writer.write_bytes(header);
    writer.write_bytes(frame.payload.get_span());
  }
}

/// `reader` reads `body`.
Result<std::vector<MediaFrame>> read_lower_renditions(ByteReader& reader, const SharedBytes& body) {
  const uint64_t count = reader.read_uint<1>();
  if (count >= max_rendition_count) {
    return make_error("a frame has {} lower renditions; the limit is {}", count,
                      max_rendition_count - 1);
  }
  std::vector<MediaFrame> frames;
  while (frames.size() < count) {
    const size_t size = reader.read_length_prefixed().size();
    Result<MediaFrame> frame =
        parse_media_frame(body.get_slice(body.size() - reader.get_remaining().size() - size, size));
    if (!frame) {
      return std::unexpected(frame.error());
    }
    if (const Result<void> result = check_record_sizes(*frame); !result) {
      return std::unexpected(result.error());
    }
    frames.push_back(std::move(*frame));
  }
  return frames;
}

}  // namespace

Result<void> check_published_headers(const MediaFrame& frame) {
  Result<void> result = check_timestamp(frame.decode_time.count(), "decode_time in microseconds");
  if (result) {
    result =
        check_timestamp(frame.composition_offset.count(), "composition_offset in microseconds");
  }
  if (result) {
    result = check_record_sizes(frame);
  }
  const size_t lower_rendition_count = frame.lower_renditions ? frame.lower_renditions->size() : 0;
  for (size_t index = 0; result && index < lower_rendition_count; ++index) {
    result = check_published_headers((*frame.lower_renditions)[index]);
  }
  return result;
}

NativeMessage split_native_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto type = static_cast<NativeMessageType>(reader.read_uint<1>());
  return {type, static_cast<ChannelId>(reader.read_uint<4>()), bytes.subspan(header_size)};
}

NativeHeader encode_native_header(NativeMessageType type, ChannelId channel, size_t body_size) {
  NativeHeader header{std::to_underlying(type)};
  boost::endian::store_big_u32(&header[1], std::to_underlying(channel));
  boost::endian::store_big_u32(&header[5], body_size);
  return header;
}

Result<std::optional<NativeMessage>> NativeMessageReader::read_message(ByteSpan& input) {
  if (std::exchange(is_partial_complete_, false)) {
    partial_.clear();
    if (partial_.capacity() > retained_buffer_bytes) {
      partial_.shrink_to_fit();
    }
  }
  const bool has_header_in_input = partial_.empty() && input.size() >= header_size;
  if (!has_header_in_input && !fill_buffer(partial_, header_size, input)) {
    return std::nullopt;
  }
  const Result<size_t> size = parse_message_size(has_header_in_input ? input : partial_);
  if (!size) {
    return std::unexpected(size.error());
  }
  if (partial_.empty() && input.size() >= *size) {
    return split_native_message(std::exchange(input, input.subspan(*size)).first(*size));
  }
  if (!fill_buffer(partial_, *size, input)) {
    return std::nullopt;
  }
  is_partial_complete_ = true;
  return split_native_message(partial_);
}

std::span<ChannelId> NativeMessageReader::peek_channels(ByteSpan input,
                                                        std::span<ChannelId> channels) const {
  if (!partial_.empty() && !is_partial_complete_) {
    return {};
  }
  size_t count = 0;
  while (count < channels.size() && input.size() >= header_size) {
    channels[count++] = static_cast<ChannelId>(boost::endian::load_big_u32(&input[1]));
    take_front(input, header_size + boost::endian::load_big_u32(&input[5]));
  }
  return channels.first(count);
}

Result<size_t> NativeMessageReader::parse_message_size(ByteSpan header) const {
  ByteReader reader(header);
  const uint64_t type = reader.read_uint<1>();
  reader.read_uint<4>();
  const uint64_t body_size = reader.read_uint<4>();
  size_t limit = 0;
  switch (static_cast<NativeMessageType>(type)) {
    case NativeMessageType::control:
      limit = max_control_bytes_;
      break;
    case NativeMessageType::frame:
    case NativeMessageType::decode_only_frame:
    case NativeMessageType::catch_up_frame:
      limit = max_frame_payload_bytes + max_message_prefix_bytes;
      break;
    case NativeMessageType::segment:
      limit = max_segment_bytes + max_message_prefix_bytes;
      break;
    case NativeMessageType::packet:
      limit = max_packet_bytes;
      break;
    default:
      return make_error("unknown message type {}; the peer does not use the native protocol", type);
  }
  if (body_size > limit) {
    return make_error("message of type {} has {} bytes; the limit is {}", type, body_size, limit);
  }
  return header_size + body_size;
}

void append_control_message(Bytes& output, ChannelId channel,
                            const google::protobuf::MessageLite& message) {
  append_message(output, NativeMessageType::control, channel, [&](ByteWriter& /*writer*/) {
    const size_t start = output.size();
    output.resize(start + message.ByteSizeLong());
    message.SerializeWithCachedSizesToArray(output.data() + start);
  });
}

void append_packet_message(Bytes& output, ByteSpan packet) {
  append_message(output, NativeMessageType::packet, connection_channel,
                 [&](ByteWriter& writer) { writer.write_bytes(packet); });
}

void append_published_frame(Bytes& output, ChannelId channel, const PublishedFrame& frame) {
  append_message(output, NativeMessageType::frame, channel, [&](ByteWriter& writer) {
    writer.write_signed_varint(frame.latest_ingest_time.time_since_epoch().count());
    const uint64_t renditions_flag = frame.media.lower_renditions ? has_renditions_flag : 0;
    if (frame.segment) {
      writer.write_uint<1>(renditions_flag | has_segment_flag |
                           (frame.segment->is_first_frame ? first_frame_flag : 0) |
                           (frame.segment->is_last_frame ? last_frame_flag : 0) |
                           (frame.segment->first_unstored_index ? has_unstored_count_flag : 0));
      writer.write_uint<4>(frame.segment->index);
      if (frame.segment->first_unstored_index) {
        writer.write_varint(frame.segment->index - *frame.segment->first_unstored_index);
      }
    } else {
      writer.write_uint<1>(renditions_flag);
    }
    if (frame.media.lower_renditions) {
      write_lower_renditions(writer, *frame.media.lower_renditions);
    }
    write_media_header(writer, frame.media);
    writer.write_bytes(frame.media.payload.get_span());
  });
}

Result<PublishedFrame> parse_published_frame(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  PublishedFrame frame{.latest_ingest_time = decode_time_point(reader.read_signed_varint())};
  const uint64_t flags = reader.read_uint<1>();
  if ((flags & has_segment_flag) != 0) {
    frame.segment =
        SegmentPosition{static_cast<uint32_t>(reader.read_uint<4>()),
                        (flags & first_frame_flag) != 0, (flags & last_frame_flag) != 0};
    if ((flags & has_unstored_count_flag) != 0) {
      const uint64_t unstored_count = reader.read_varint();
      if (unstored_count > frame.segment->index) {
        return make_error("a frame of segment {} counts {} earlier unstored segments",
                          frame.segment->index, unstored_count);
      }
      frame.segment->first_unstored_index = frame.segment->index - unstored_count;
    }
  }
  Result<std::vector<MediaFrame>> lower_frames = (flags & has_renditions_flag) != 0
                                                     ? read_lower_renditions(reader, body)
                                                     : std::vector<MediaFrame>();
  if (!lower_frames) {
    return std::unexpected(lower_frames.error());
  }
  Result<PublishedFrame> result = add_remaining_media(std::move(frame), reader, body);
  if (!result) {
    return result;
  }
  if (const Result<void> check = check_record_sizes(result->media); !check) {
    return std::unexpected(check.error());
  }
  if ((flags & has_renditions_flag) != 0) {
    result->media.lower_renditions =
        std::make_shared<const std::vector<MediaFrame>>(std::move(*lower_frames));
  }
  return result;
}

void append_delivered_frame_prefix(Bytes& output, const Frame& frame) {
  ByteWriter writer(output);
  write_epoch(writer, frame.epoch);
  writer.write_varint(frame.sequence.value);
  writer.write_signed_varint(frame.ingest_time.time_since_epoch().count());
  write_media_header(writer, frame.media);
}

Result<Frame> parse_delivered_frame(const SharedBytes& body) {
  ByteReader reader(body.get_span());
  Frame frame{.epoch = read_epoch(reader),
              .sequence = {reader.read_varint()},
              .ingest_time = decode_time_point(reader.read_signed_varint())};
  return add_remaining_media(std::move(frame), reader, body);
}

void append_segment_chunk(Bytes& output, ChannelId channel, const SegmentChunk& chunk) {
  append_message(output, NativeMessageType::segment, channel, [&](ByteWriter& writer) {
    writer.write_uint<4>(chunk.index);
    writer.write_uint<1>(chunk.is_last ? 1 : 0);
    writer.write_bytes(chunk.bytes);
  });
}

Result<std::optional<uint32_t>> assemble_segment(Bytes& segment, ByteSpan body) {
  ByteReader reader(body);
  const SegmentChunk chunk{static_cast<uint32_t>(reader.read_uint<4>()), reader.read_uint<1>() != 0,
                           reader.get_remaining()};
  if (!reader.is_valid()) {
    return make_error("segment message of {} bytes is truncated", body.size());
  }
  if (segment.size() + chunk.bytes.size() > max_segment_bytes) {
    return make_error("segment {} exceeds the limit of {} bytes", chunk.index, max_segment_bytes);
  }
  ByteWriter(segment).write_bytes(chunk.bytes);
  return chunk.is_last ? std::optional(chunk.index) : std::nullopt;
}

void to_proto(const SegmentId& id, proto::native::SegmentKey* output) {
  output->set_generation(id.generation);
  output->set_start_nonce(id.start_nonce);
  output->set_index(id.index);
}

SegmentId from_proto(StreamId stream, const proto::native::SegmentKey& key) {
  return {stream, key.generation(), key.start_nonce(), key.index()};
}

}  // namespace zephyr
