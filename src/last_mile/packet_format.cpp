#include "last_mile/packet_format.h"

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

int64_t encode_time(TimePoint time) {
  return time.time_since_epoch() / time_unit;
}

}  // namespace

void write_data_packet(PacketWriter& writer, const DataPacket& packet) {
  write_data_header(writer, packet.type, /*has_long_interval_flag=*/false, packet.number,
                    packet.symbol_id);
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
  if (!reader.is_valid()) {
    return false;
  }
  // Each packet is reported several times, so this loop is kept in registers.
  const TimePoint zero_age_time = feedback.receiver_time + time_unit;
  feedback.arrival_times.resize(reader.get_remaining().size());
  auto output = feedback.arrival_times.begin();
  int64_t code = 0;
  int shift = 0;
  for (const uint8_t byte : reader.get_remaining()) {
    code |= int64_t{byte & 0x7f} << shift;
    if (byte >= 0x80) {
      // A longer varint exceeds `max_age_code` too.
      shift = std::min(shift + 7, 28);
    } else {
      *output++ = code == 0 ? never : zero_age_time - time_unit * std::min(code, max_age_code);
      code = shift = 0;
    }
  }
  feedback.arrival_times.erase(output, feedback.arrival_times.end());
  return shift == 0;
}

}  // namespace zephyr::last_mile
