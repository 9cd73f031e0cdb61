#pragma once

#include "net/socket_address.h"

namespace zephyr {

enum class AddressScope : uint8_t {
  loopback,
  /// Not routed on the Internet: RFC 1918, carrier-grade NAT, link-local and unique local
  /// addresses.
  private_network,
  global,
};

/// The 4 bytes of an IPv4 or IPv4-mapped host, or the 16 bytes of an IPv6 host.
ByteSpan get_unmapped_host_bytes(const SocketAddress& address);

AddressScope get_address_scope(const SocketAddress& address);

/// True for `0.0.0.0` and `::`.
bool is_wildcard_address(const SocketAddress& address);

}  // namespace zephyr
