#include "protocols/webrtc/opus_payload.h"

#include "base/byte_codec.h"

namespace zephyr {
namespace {

/// Opus has no fragmentation; this fills a 1,500-byte IPv6 packet.
constexpr size_t max_payload_size = 1416;
/// RFC 6716, section 3.2, defines the rest.
constexpr size_t max_frame_size = 1275;
constexpr uint8_t count_code_mask = 3;

size_t read_frame_size(ByteReader& reader) {
  const size_t first_byte = reader.read_uint<1>();
  return first_byte < 252 ? first_byte : first_byte + 4 * reader.read_uint<1>();
}

size_t read_padding_size(ByteReader& reader) {
  size_t size = 0;
  uint64_t part = reader.read_uint<1>();
  for (; part == 255; part = reader.read_uint<1>()) {
    size += 254;
  }
  return size + part;
}

}  // namespace

std::vector<RtpPayload> packetize_opus_packet(ByteSpan packet) {
  if (packet.size() <= max_payload_size) {
    return {{packet}};
  }
  ByteReader reader(packet.subspan(1));
  const int count_code = packet[0] & count_code_mask;
  const uint64_t count_byte = count_code == 3 ? reader.read_uint<1>() : 0;
  const size_t frame_count = count_code == 3 ? count_byte & 0x3f : count_code == 0 ? 1 : 2;
  const size_t padding_size = (count_byte & 0x40) != 0 ? read_padding_size(reader) : 0;
  const bool has_variable_sizes = count_code == 2 || (count_byte & 0x80) != 0;
  std::vector<size_t> sizes;
  while (has_variable_sizes && sizes.size() + 1 < frame_count) {
    sizes.push_back(read_frame_size(reader));
  }
  if (frame_count == 0 || padding_size > reader.get_remaining().size()) {
    return {};
  }
  ByteReader frames(reader.get_remaining().first(reader.get_remaining().size() - padding_size));
  std::vector<RtpPayload> payloads;
  for (size_t index = 0; index < frame_count; ++index) {
    const size_t size =
        index < sizes.size() ? sizes[index] : frames.get_remaining().size() / (frame_count - index);
    payloads.push_back(
        {frames.read_bytes(size), {static_cast<uint8_t>(packet[0] & ~count_code_mask)}, 1});
    if (size > max_frame_size || !frames.is_valid()) {
      return {};
    }
  }
  return payloads;
}

}  // namespace zephyr
