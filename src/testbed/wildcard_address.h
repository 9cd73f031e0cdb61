#pragma once

#include "net/socket_address.h"

namespace zephyr {

/// A local address with a free port from which `target` can be reached; on loopback if `target` is.
inline SocketAddress get_wildcard_address(const SocketAddress& target) {
  const bool is_ipv4 = target.get_family() == AF_INET;
  const char* loopback = is_ipv4 ? "127.0.0.1:0" : "[::1]:0";
  const char* wildcard = is_ipv4 ? "0.0.0.0:0" : "[::]:0";
  return get_value_or_throw(SocketAddress::resolve(target.is_loopback() ? loopback : wildcard));
}

}  // namespace zephyr
