#include "last_mile/packet_format.h"

#include <bit>
#include <cassert>
#include <utility>

#include "base/byte_codec.h"

namespace zephyr::last_mile {
namespace {

constexpr Duration time_unit = 250us;
/// The largest varint of 3 bytes.
constexpr int64_t max_age_code = (1 << 21) - 1;
/// 35 years, so that differences cannot overflow.
constexpr uint64_t max_time_code = uint64_t{1} << 42;

size_t get_varint_size(uint64_t value) {
  return (std::bit_width(value | 1) + 6) / 7;
}

uint64_t encode_message_key(const ChunkHeader& header) {
  return header.message_index << 2 | (header.lane == Lane::bulk ? 2 : 0) |
         (header.is_drop_notice ? 1 : 0);
}

int64_t encode_time(TimePoint time) {
  return time.time_since_epoch() / time_unit;
}

}  // namespace

void PacketWriter::write_number(uint64_t value) {
  for (int shift = 24; shift >= 0; shift -= 8) {
    write_byte(static_cast<uint8_t>(value >> shift));
  }
}

void PacketWriter::write_varint(uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    write_byte(static_cast<uint8_t>(value | 0x80));
  }
  write_byte(static_cast<uint8_t>(value));
}

void PacketWriter::write_bytes(ByteSpan bytes) {
  assert(size_ + bytes.size() <= bytes_.size());
  std::copy_n(bytes.data(), bytes.size(), bytes_.data() + size_);
  size_ += bytes.size();
}

void PacketWriter::write_zeros(size_t count) {
  assert(size_ + count <= bytes_.size());
  std::fill_n(bytes_.data() + size_, count, 0);
  size_ += count;
}

void write_data_packet(PacketWriter& writer, const DataPacket& packet) {
  writer.write_byte(std::to_underlying(packet.type) |
                    (packet.announces_long_interval ? long_interval_flag : 0));
  writer.write_number(packet.number);
  if (packet.type != PacketType::padding) {
    writer.write_number(packet.symbol_id);
  }
  if (packet.type == PacketType::parity) {
    std::array<uint8_t, max_block_span / 8> mask{};
    size_t mask_size = 0;
    for (size_t bit = 0; bit < max_block_span; ++bit) {
      if (packet.mask[bit]) {
        mask[bit / 8] |= 1 << bit % 8;
        mask_size = bit / 8 + 1;
      }
    }
    writer.write_byte(packet.parity_index);
    writer.write_byte(mask_size);
    writer.write_bytes(ByteSpan(mask).first(mask_size));
  }
  writer.write_bytes(packet.symbol);
}

std::optional<DataPacket> parse_data_packet(ByteSpan bytes) {
  ByteReader reader(bytes);
  DataPacket packet{.type = static_cast<PacketType>(reader.read_uint<1>() & ~long_interval_flag),
                    .announces_long_interval = announces_long_interval(bytes),
                    .number = static_cast<uint32_t>(reader.read_uint<4>())};
  if (packet.type == PacketType::padding) {
    return reader.is_valid() ? std::optional(packet) : std::nullopt;
  }
  packet.symbol_id = reader.read_uint<4>();
  if (packet.type == PacketType::parity) {
    packet.parity_index = reader.read_uint<1>();
    const ByteSpan mask = reader.read_bytes(reader.read_uint<1>());
    if (mask.size() * 8 > max_block_span || packet.parity_index >= max_parity_count) {
      return std::nullopt;
    }
    for (size_t bit = 0; bit < mask.size() * 8; ++bit) {
      packet.mask[bit] = (mask[bit / 8] >> bit % 8 & 1) != 0;
    }
  } else if (packet.type != PacketType::source) {
    return std::nullopt;
  }
  packet.symbol = reader.get_remaining();
  if (packet.symbol.empty() || packet.symbol.size() > max_symbol_bytes) {
    return std::nullopt;
  }
  return packet;
}

size_t get_chunk_header_size(const ChunkHeader& header) {
  return get_varint_size(max_symbol_bytes) + get_varint_size(encode_message_key(header)) +
         get_varint_size(header.message_size) + get_varint_size(header.offset);
}

void write_chunk_header(PacketWriter& writer, const ChunkHeader& header) {
  writer.write_varint(header.length + 1);
  writer.write_varint(encode_message_key(header));
  writer.write_varint(header.message_size);
  writer.write_varint(header.offset);
}

std::optional<ChunkHeader> read_chunk_header(ByteSpan& symbol) {
  ByteReader reader(symbol);
  const uint64_t length = reader.read_varint() - 1;
  const uint64_t key = reader.read_varint();
  const ChunkHeader header{.lane = (key & 2) != 0 ? Lane::bulk : Lane::live,
                           .is_drop_notice = (key & 1) != 0,
                           .message_index = key >> 2,
                           .message_size = reader.read_varint(),
                           .offset = reader.read_varint(),
                           .length = length};
  symbol = reader.get_remaining();
  if (!reader.is_valid() || length > symbol.size() || header.offset > header.message_size ||
      length > header.message_size - header.offset) {
    return std::nullopt;
  }
  return header;
}

void write_feedback(PacketWriter& writer, const Feedback& feedback) {
  assert(feedback.arrival_times.size() <= max_feedback_entry_count);
  const int64_t time = encode_time(feedback.receiver_time);
  writer.write_byte(std::to_underlying(PacketType::feedback));
  writer.write_varint(time);
  writer.write_varint(feedback.delivered_message_count);
  writer.write_varint(feedback.first_packet_number);
  for (const TimePoint arrival_time : feedback.arrival_times) {
    writer.write_varint(
        arrival_time == never
            ? 0
            : std::clamp<int64_t>(time - encode_time(arrival_time) + 1, 1, max_age_code));
  }
}

bool parse_feedback(ByteSpan bytes, Feedback& feedback) {
  ByteReader reader(bytes.subspan(1));
  feedback.receiver_time =
      TimePoint(time_unit * static_cast<int64_t>(std::min(reader.read_varint(), max_time_code)));
  feedback.delivered_message_count = reader.read_varint();
  feedback.first_packet_number = reader.read_varint();
  feedback.arrival_times.clear();
  while (!reader.get_remaining().empty()) {
    const auto code = static_cast<int64_t>(std::min<uint64_t>(reader.read_varint(), max_age_code));
    feedback.arrival_times.push_back(code == 0 ? never
                                               : feedback.receiver_time - time_unit * (code - 1));
  }
  return reader.is_valid();
}

}  // namespace zephyr::last_mile
