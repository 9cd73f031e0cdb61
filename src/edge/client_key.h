#pragma once

#include "base/byte_codec.h"
#include "net/socket_address.h"

namespace zephyr {

/// Groups the clients of one IPv4 address or one IPv6 /64, which a subscriber usually owns whole.
enum class ClientKey : uint64_t {};

inline ClientKey compute_client_key(const SocketAddress& address) {
  ByteReader reader(address.get_host_bytes());
  if (address.get_family() != AF_INET6) {
    return ClientKey{reader.read_uint<4>()};
  }
  const uint64_t prefix = reader.read_uint<8>();
  // An IPv4 client of a dual-stack listener has the address ::ffff:A.B.C.D.
  const bool is_mapped = prefix == 0 && reader.read_uint<4>() == 0xffff;
  return ClientKey{is_mapped ? reader.read_uint<4>() : prefix};
}

}  // namespace zephyr
