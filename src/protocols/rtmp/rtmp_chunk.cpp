#include "protocols/rtmp/rtmp_chunk.h"

#include <algorithm>
#include <bit>

#include "base/slab.h"

namespace zephyr {
namespace {

constexpr uint32_t extended_timestamp_marker = 0xffffff;
constexpr uint8_t continuation_format = 3;
/// A copy of an audio or video message up to this size costs less than freeing its heap blocks
/// after its group of pictures.
constexpr size_t max_slab_message_bytes = 4000;

uint8_t get_chunk_stream_id(RtmpMessageType type) {
  if (type <= RtmpMessageType::peer_bandwidth) {
    return 2;
  }
  if (type == RtmpMessageType::audio) {
    return 4;
  }
  return type == RtmpMessageType::video ? 5 : 3;
}

/// True if `bytes`, which may be shorter, could be the big-endian form of `value`.
bool is_prefix_of(ByteSpan bytes, uint32_t value) {
  for (size_t index = 0; index < std::min<size_t>(bytes.size(), 4); ++index) {
    if (bytes[index] != static_cast<uint8_t>(value >> (24 - 8 * index))) {
      return false;
    }
  }
  return true;
}

}  // namespace

void write_rtmp_first_header(ByteWriter& writer, const RtmpMessageHeader& header,
                             size_t body_size) {
  writer.write_uint<1>(get_chunk_stream_id(header.type));
  writer.write_uint<3>(std::min(header.timestamp_ms, extended_timestamp_marker));
  writer.write_uint<3>(body_size);
  writer.write_uint<1>(std::to_underlying(header.type));
  writer.write_uint<4>(std::byteswap(header.stream_id));
  if (header.timestamp_ms >= extended_timestamp_marker) {
    writer.write_uint<4>(header.timestamp_ms);
  }
}

void write_rtmp_continuation_header(ByteWriter& writer, const RtmpMessageHeader& header) {
  writer.write_uint<1>(continuation_format << 6 | get_chunk_stream_id(header.type));
  if (header.timestamp_ms >= extended_timestamp_marker) {
    writer.write_uint<4>(header.timestamp_ms);
  }
}

Bytes serialize_rtmp_message(const RtmpMessageHeader& header, ByteSpan body) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_rtmp_first_header(writer, header, body.size());
  for (; body.size() > rtmp_output_chunk_size; body = body.subspan(rtmp_output_chunk_size)) {
    writer.write_bytes(body.first(rtmp_output_chunk_size));
    write_rtmp_continuation_header(writer, header);
  }
  writer.write_bytes(body);
  return bytes;
}

Result<void> RtmpChunkReader::read_messages(ByteSpan data, const MessageHandler& handle_message) {
  received_bytes_ += data.size();
  Bytes joined_data = std::exchange(partial_header_, {});
  if (!joined_data.empty()) {
    ByteWriter(joined_data).write_bytes(data);
    data = joined_data;
  }
  while (!data.empty()) {
    if (current_stream_ == nullptr) {
      const Result<bool> is_complete = read_header(data);
      if (!is_complete) {
        return std::unexpected(is_complete.error());
      }
      if (!*is_complete) {
        partial_header_ = to_bytes(data);
        break;
      }
    }
    if (auto result = read_payload(data, handle_message); !result) {
      return result;
    }
  }
  return {};
}

Result<bool> RtmpChunkReader::read_header(ByteSpan& data) {
  ByteReader reader(data);
  const uint64_t first_byte = reader.read_uint<1>();
  const uint64_t format = first_byte >> 6;
  uint32_t id = first_byte & 0x3f;
  if (id == 0) {
    id = 64 + reader.read_uint<1>();
  } else if (id == 1) {
    id = 64 + std::byteswap(static_cast<uint16_t>(reader.read_uint<2>()));
  }
  if (!reader.is_valid()) {
    return false;
  }
  // librtmp starts its control chunk stream with format 1, whose missing stream id is 0.
  if (format > 1 && !streams_.contains(id)) {
    return make_error("chunk stream {} starts with a type-{} header", id, format);
  }
  ChunkStream& stream = streams_[id];
  if (streams_.size() > max_chunk_stream_count) {
    return make_error("the connection uses more than {} chunk streams", max_chunk_stream_count);
  }

  ChunkStreamHeader header = stream.header;
  const bool starts_message = stream.body.empty();
  if (format < continuation_format) {
    header.timestamp_field = reader.read_uint<3>();
    if (format <= 1) {
      header.length = reader.read_uint<3>();
      header.message.type = static_cast<RtmpMessageType>(reader.read_uint<1>());
    }
    if (format == 0) {
      header.message.stream_id = std::byteswap(static_cast<uint32_t>(reader.read_uint<4>()));
    }
    header.has_extended_timestamp = header.timestamp_field == extended_timestamp_marker;
    if (header.has_extended_timestamp) {
      header.timestamp_field = reader.read_uint<4>();
    }
  }
  if (starts_message) {
    header.message.timestamp_ms =
        header.timestamp_field + (format == 0 ? 0 : header.message.timestamp_ms);
  }
  // In a type-3 chunk, encoders repeat the extended field, write the absolute timestamp, or omit
  // it.
  if (format == continuation_format && header.has_extended_timestamp &&
      (is_prefix_of(reader.get_remaining(), header.timestamp_field) ||
       is_prefix_of(reader.get_remaining(), header.message.timestamp_ms))) {
    reader.read_uint<4>();
  }
  if (!reader.is_valid()) {
    return false;
  }
  if (!starts_message && header.length != stream.header.length) {
    return make_error("chunk stream {} changes the message length from {} to {} within a message",
                      id, stream.header.length, header.length);
  }
  if (header.length > max_message_bytes_) {
    return make_error("a message has {} bytes; the limit is {}", header.length, max_message_bytes_);
  }

  stream.header = header;
  current_stream_ = &stream;
  remaining_chunk_bytes_ = std::min(chunk_size_, header.length - stream.body.size());
  data = reader.get_remaining();
  return true;
}

Result<void> RtmpChunkReader::read_payload(ByteSpan& data, const MessageHandler& handle_message) {
  ChunkStream& stream = *current_stream_;
  const size_t count = std::min(remaining_chunk_bytes_, data.size());
  if (stream.body.size() + count > stream.body.capacity()) {
    stream.body.reserve(
        std::min<size_t>(stream.header.length, 2 * stream.body.size() + data.size()));
  }
  ByteWriter(stream.body).write_bytes(take_front(data, count));
  remaining_chunk_bytes_ -= count;
  buffered_bytes_ += count;
  if (buffered_bytes_ > 2 * max_message_bytes_) {
    return make_error("incomplete messages hold {} bytes; the limit is {}", buffered_bytes_,
                      2 * max_message_bytes_);
  }
  if (remaining_chunk_bytes_ > 0) {
    return {};
  }
  current_stream_ = nullptr;
  if (stream.body.size() < stream.header.length) {
    return {};
  }
  buffered_bytes_ -= stream.body.size();
  Bytes body = std::exchange(stream.body, {});
  const RtmpMessageType type = stream.header.message.type;
  const bool uses_slab = body.size() <= max_slab_message_bytes &&
                         (type == RtmpMessageType::audio || type == RtmpMessageType::video);
  return handle_complete_message(
      {stream.header.message, uses_slab ? copy_to_slab(body) : SharedBytes(std::move(body))},
      handle_message);
}

Result<void> RtmpChunkReader::handle_complete_message(const RtmpMessage& message,
                                                      const MessageHandler& handle_message) {
  const auto read_value = [&] {
    return static_cast<uint32_t>(ByteReader(message.body.get_span()).read_uint<4>());
  };
  switch (message.header.type) {
    case RtmpMessageType::set_chunk_size:
      chunk_size_ = read_value();
      if (chunk_size_ == 0 || chunk_size_ > INT32_MAX) {
        return make_error("the chunk size is {}; expected 1 to {}", chunk_size_, INT32_MAX);
      }
      return {};
    case RtmpMessageType::abort:
      if (const auto iterator = streams_.find(read_value()); iterator != streams_.end()) {
        buffered_bytes_ -= std::exchange(iterator->second.body, {}).size();
      }
      return {};
    case RtmpMessageType::window_size:
      window_bytes_ = std::max(read_value(), 1U);
      return {};
    default:
      return handle_message(message);
  }
}

std::optional<uint32_t> RtmpChunkReader::take_acknowledgement() {
  if (received_bytes_ - acknowledged_bytes_ < window_bytes_) {
    return std::nullopt;
  }
  acknowledged_bytes_ = received_bytes_;
  return static_cast<uint32_t>(received_bytes_);
}

}  // namespace zephyr
