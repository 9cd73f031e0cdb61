#include "edge/tcp_reset.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace zephyr {
namespace {

/// Those of the common operating systems.
constexpr std::array initial_hop_limits{64, 128, 255};
constexpr int max_router_count = 40;
/// Selects the default of the route.
constexpr int default_hop_limit = -1;

bool is_ipv6_socket(int descriptor) {
  int family = AF_UNSPEC;
  socklen_t size = sizeof(family);
  getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &family, &size);
  return family == AF_INET6;
}

bool has_passed_router(int descriptor) {
  // In an accepted TCP socket, Linux keeps the hop limit of the handshake in these options.
  const bool is_ipv6 = is_ipv6_socket(descriptor);
  int hop_limit = 0;
  socklen_t size = sizeof(hop_limit);
  getsockopt(descriptor, is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP,
             is_ipv6 ? IPV6_MULTICAST_HOPS : IP_MULTICAST_TTL, &hop_limit, &size);
  return std::ranges::any_of(initial_hop_limits, [hop_limit](int initial_limit) {
    return hop_limit < initial_limit && hop_limit >= initial_limit - max_router_count;
  });
}

bool set_hop_limit(int descriptor, int hop_limit) {
  // An IPv6 socket takes the IPv4 option for an IPv4 peer.
  return setsockopt(descriptor, IPPROTO_IP, IP_TTL, &hop_limit, sizeof(hop_limit)) == 0 &&
         (!is_ipv6_socket(descriptor) || setsockopt(descriptor, IPPROTO_IPV6, IPV6_UNICAST_HOPS,
                                                    &hop_limit, sizeof(hop_limit)) == 0);
}

bool abort_and_reconnect(int descriptor, bool needs_bind) {
  sockaddr_in6 local_storage{};
  sockaddr_in6 peer_storage{};
  auto* local_address = reinterpret_cast<sockaddr*>(&local_storage);
  auto* peer_address = reinterpret_cast<sockaddr*>(&peer_storage);
  socklen_t address_size = sizeof(local_storage);
  // Connecting to this address aborts the connection.
  const sockaddr unspecified_address{.sa_family = AF_UNSPEC};
  // Unlike `getpeername`, `SO_PEERNAME` works while connecting. It requires the exact size.
  return getsockname(descriptor, local_address, &address_size) == 0 &&
         getsockopt(descriptor, SOL_SOCKET, SO_PEERNAME, peer_address, &address_size) == 0 &&
         connect(descriptor, &unspecified_address, sizeof(unspecified_address)) == 0 &&
         (!needs_bind || bind(descriptor, local_address, address_size) == 0) &&
         connect(descriptor, peer_address, address_size) != 0 && errno == EINPROGRESS;
}

}  // namespace

bool try_mute_tcp_connection(int descriptor) {
  return has_passed_router(descriptor) && set_hop_limit(descriptor, 1);
}

bool reset_tcp_connection(int descriptor) {
  return set_hop_limit(descriptor, default_hop_limit) && abort_and_reconnect(descriptor, true);
}

bool repeat_tcp_reset(int descriptor) {
  return abort_and_reconnect(descriptor, false);
}

}  // namespace zephyr
