#include "testbed/last_mile/ip_packet.h"

#include <netinet/in.h>

#include <boost/endian/conversion.hpp>
#include <utility>

namespace zephyr {
namespace {

using boost::endian::load_big_u16;

constexpr size_t min_ipv4_header_bytes = 20;
constexpr size_t ipv4_fragment_offset = 6;
constexpr size_t ipv4_protocol_offset = 9;
constexpr size_t ipv4_checksum_offset = 10;
constexpr size_t ipv6_protocol_offset = 6;
constexpr size_t tcp_checksum_offset = 16;
constexpr size_t udp_checksum_offset = 6;

/// The incremental update of RFC 1624. The result is never 0, which means no checksum in UDP.
void update_checksum(uint8_t* checksum, uint32_t old_address, uint32_t new_address) {
  const uint64_t sum =
      uint64_t{static_cast<uint16_t>(~load_big_u16(checksum))} + ~old_address + new_address;
  boost::endian::store_big_u16(checksum, static_cast<uint16_t>(~(sum % 0xffff)));
}

}  // namespace

bool is_udp_packet(ByteSpan packet) {
  return packet.size() >= min_ipv4_header_bytes &&
         packet[packet[0] >> 4 == 4 ? ipv4_protocol_offset : ipv6_protocol_offset] == IPPROTO_UDP;
}

bool translate_address(std::span<uint8_t> packet, AddressField field, uint32_t old_address,
                       uint32_t new_address) {
  if (packet.size() < min_ipv4_header_bytes || packet[0] >> 4 != 4 ||
      boost::endian::load_big_u32(&packet[std::to_underlying(field)]) != old_address) {
    return false;
  }
  boost::endian::store_big_u32(&packet[std::to_underlying(field)], new_address);
  update_checksum(&packet[ipv4_checksum_offset], old_address, new_address);

  const bool is_first_fragment = (load_big_u16(&packet[ipv4_fragment_offset]) & 0x1fff) == 0;
  const bool is_tcp = packet[ipv4_protocol_offset] == IPPROTO_TCP;
  const size_t offset =
      (packet[0] & size_t{0xf}) * 4 + (is_tcp ? tcp_checksum_offset : udp_checksum_offset);
  if (is_first_fragment && offset + 2 <= packet.size() &&
      (is_tcp || (is_udp_packet(packet) && load_big_u16(&packet[offset]) != 0))) {
    update_checksum(&packet[offset], old_address, new_address);
  }
  return true;
}

}  // namespace zephyr
