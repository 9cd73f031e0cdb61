#include "edge/tcp_reset.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>

namespace zephyr {

bool reset_tcp_connection(int descriptor) {
  sockaddr_in6 local_storage{};
  sockaddr_in6 peer_storage{};
  auto* local_address = reinterpret_cast<sockaddr*>(&local_storage);
  auto* peer_address = reinterpret_cast<sockaddr*>(&peer_storage);
  socklen_t local_size = sizeof(local_storage);
  socklen_t peer_size = sizeof(peer_storage);
  // Connecting to this address aborts the connection.
  const sockaddr unspecified_address{.sa_family = AF_UNSPEC};
  return getsockname(descriptor, local_address, &local_size) == 0 &&
         getpeername(descriptor, peer_address, &peer_size) == 0 &&
         connect(descriptor, &unspecified_address, sizeof(unspecified_address)) == 0 &&
         bind(descriptor, local_address, local_size) == 0 &&
         connect(descriptor, peer_address, peer_size) != 0 && errno == EINPROGRESS;
}

}  // namespace zephyr
