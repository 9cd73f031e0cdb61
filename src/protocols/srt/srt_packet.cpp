#include "protocols/srt/srt_packet.h"

#include <utility>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint32_t control_flag = 0x8000'0000;
constexpr uint32_t message_number_mask = 0x3ff'ffff;
constexpr int key_index_shift = 27;

}  // namespace

std::optional<SrtPacket> parse_srt_packet(ByteSpan datagram) {
  ByteReader reader(datagram);
  const auto type_or_sequence = static_cast<uint32_t>(reader.read_uint<4>());
  const auto argument = static_cast<uint32_t>(reader.read_uint<4>());
  const auto timestamp_us = static_cast<uint32_t>(reader.read_uint<4>());
  const auto destination = static_cast<SrtSocketId>(reader.read_uint<4>());
  if (!reader.is_valid() || datagram.size() > max_srt_packet_bytes) {
    return std::nullopt;
  }
  if ((type_or_sequence & control_flag) != 0) {
    return SrtPacket{destination,
                     SrtControlPacket{static_cast<SrtControlType>(type_or_sequence & ~control_flag),
                                      argument, timestamp_us, to_bytes(reader.get_remaining())}};
  }
  return SrtPacket{destination,
                   SrtDataPacket{.sequence = type_or_sequence,
                                 .is_parity = (argument & message_number_mask) == 0,
                                 .key_index = static_cast<uint8_t>(argument >> key_index_shift & 3),
                                 .timestamp_us = timestamp_us,
                                 .payload = to_bytes(reader.get_remaining())}};
}

Bytes serialize_srt_control_packet(SrtSocketId destination, const SrtControlPacket& packet) {
  Bytes datagram;
  ByteWriter writer(datagram);
  writer.write_uint<4>(control_flag | std::to_underlying(packet.type));
  writer.write_uint<4>(packet.argument);
  writer.write_uint<4>(packet.timestamp_us);
  writer.write_uint<4>(std::to_underlying(destination));
  writer.write_bytes(packet.body);
  // libsrt pads an empty body to one word.
  if (packet.body.empty()) {
    writer.write_uint<4>(0);
  }
  return datagram;
}

}  // namespace zephyr
