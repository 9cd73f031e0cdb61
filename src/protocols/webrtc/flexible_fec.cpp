#include "protocols/webrtc/flexible_fec.h"

#include <algorithm>
#include <cmath>

#include "protocols/webrtc/rtp_packet.h"

namespace zephyr {
namespace {

constexpr size_t length_offset = 2;
constexpr size_t timestamp_recovery_offset = 4;
constexpr size_t source_count_offset = 8;
constexpr size_t ssrc_offset = 12;
constexpr size_t base_sequence_offset = 16;
constexpr size_t mask_offset = 18;
/// Each part of the mask starts with a bit that says whether it is the last.
constexpr size_t first_mask_part_bits = 15;
constexpr uint64_t second_part_is_last = uint64_t{1} << 31;
/// The RTP version's bits select other FlexFEC formats.
constexpr uint8_t recovered_flags_mask = 0x3f;

void xor_bytes(ByteSpan source, uint8_t* destination) {
  std::transform(source.begin(), source.end(), destination, destination, std::bit_xor());
}

/// Protects the packets from `first_index` up to `end_index`, exclusive, in steps of `stride`.
Bytes create_parity_payload(std::span<const Bytes> packets, size_t first_index, size_t end_index,
                            size_t stride) {
  Bytes payload(parity_header_size);
  uint64_t mask = second_part_is_last;
  const uint16_t base_sequence = boost::endian::load_big_u16(&packets.front()[2]);
  uint16_t length = 0;
  for (size_t index = first_index; index < std::min(end_index, packets.size()); index += stride) {
    const ByteSpan packet = packets[index];
    const ByteSpan body = packet.subspan(rtp_header_size);
    payload.resize(std::max(payload.size(), parity_header_size + body.size()));
    xor_bytes(packet.first(2), payload.data());
    xor_bytes(packet.subspan(timestamp_recovery_offset, 4), &payload[timestamp_recovery_offset]);
    xor_bytes(body, payload.data() + parity_header_size);
    length ^= body.size();
    const auto offset =
        static_cast<uint16_t>(boost::endian::load_big_u16(&packet[2]) - base_sequence);
    mask |= uint64_t{1} << ((offset < first_mask_part_bits ? 46 : 45) - offset);
  }
  payload[0] &= recovered_flags_mask;
  boost::endian::store_big_u16(&payload[length_offset], length);
  payload[source_count_offset] = 1;
  boost::endian::store_big_u32(&payload[ssrc_offset], read_packet_ssrc(packets.front()));
  boost::endian::store_big_u16(&payload[base_sequence_offset], base_sequence);
  boost::endian::store_big_u48(&payload[mask_offset], mask);
  return payload;
}

}  // namespace

std::vector<Bytes> create_parity_payloads(std::span<const Bytes> packets) {
  const auto column_count = static_cast<size_t>(std::ceil(std::sqrt(packets.size())));
  std::vector<Bytes> payloads;
  for (size_t index = 0; index < packets.size(); index += column_count) {
    payloads.push_back(create_parity_payload(packets, index, index + column_count, 1));
  }
  for (size_t index = 0; index < column_count; ++index) {
    payloads.push_back(create_parity_payload(packets, index, packets.size(), column_count));
  }
  return payloads;
}

}  // namespace zephyr
