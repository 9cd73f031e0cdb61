#include "net/address_scope.h"

#include <algorithm>
#include <array>
#include <functional>

namespace zephyr {

ByteSpan get_unmapped_host_bytes(const SocketAddress& address) {
  constexpr std::array<uint8_t, 12> mapped_prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  const ByteSpan bytes = address.get_host_bytes();
  return address.get_family() == AF_INET6 &&
                 std::ranges::equal(bytes.first(mapped_prefix.size()), mapped_prefix)
             ? bytes.subspan(mapped_prefix.size())
             : bytes;
}

AddressScope get_address_scope(const SocketAddress& address) {
  const ByteSpan bytes = get_unmapped_host_bytes(address);
  const bool is_ipv4 = bytes.size() == sizeof(in_addr);
  const auto has_prefix = [&](unsigned first_byte, unsigned second_byte, int bit_count) {
    return ((bytes[0] ^ first_byte) << 8 | (bytes[1] ^ second_byte)) >> (16 - bit_count) == 0;
  };
  if (is_ipv4 ? bytes[0] == 127 : std::ranges::equal(bytes, in6addr_loopback.s6_addr)) {
    return AddressScope::loopback;
  }
  const bool is_private = is_ipv4 ? has_prefix(10, 0, 8) || has_prefix(172, 16, 12) ||
                                        has_prefix(192, 168, 16) || has_prefix(100, 64, 10) ||
                                        has_prefix(169, 254, 16) || has_prefix(198, 18, 15)
                                  : has_prefix(0xfc, 0, 7) || has_prefix(0xfe, 0x80, 9);
  return is_private ? AddressScope::private_network : AddressScope::global;
}

bool is_wildcard_address(const SocketAddress& address) {
  return std::ranges::all_of(address.get_host_bytes(), std::logical_not());
}

}  // namespace zephyr
