#include "edge/tcp_reset.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>

namespace zephyr {
namespace {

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

bool reset_tcp_connection(int descriptor) {
  return abort_and_reconnect(descriptor, true);
}

bool repeat_tcp_reset(int descriptor) {
  return abort_and_reconnect(descriptor, false);
}

}  // namespace zephyr
