#include "relay/shard_sockets.h"

#include <linux/filter.h>

#include <array>
#include <cstring>

#include "base/error.h"
#include "forwarding/lane.h"
#include "net/udp_socket.h"

namespace zephyr {
namespace {

/// The program reads the UDP payload, and returns an index into the sockets in the order of
/// binding.
void attach_shard_filter(int descriptor, uint32_t shard_count) {
  std::array program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LDX | BPF_IMM, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, lane_flag, 0, 4),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, lane_shift),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, max_lane_count - 1),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, lane_shard_stride),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      // X is the lane's offset. Add the sender's site and its index.
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 1),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 2),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, shard_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  const sock_fprog filter{program.size(), program.data()};
  if (setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &filter, sizeof(filter)) != 0) {
    throw_error("cannot attach the backbone socket's filter: {}", std::strerror(errno));
  }
}

}  // namespace

std::vector<FileDescriptor> bind_shard_sockets(const SocketAddress& address, size_t shard_count) {
  // The first socket is exclusive while it binds, so a second relay on the port fails.
  std::vector<FileDescriptor> sockets;
  const int first_socket = sockets.emplace_back(bind_udp_socket(address)).get_value();
  allow_port_sharing(first_socket);
  // The kernel refuses the filter until a second socket shares the port.
  while (sockets.size() < std::max(shard_count, 2UZ)) {
    sockets.push_back(
        bind_udp_socket(SocketAddress::from_socket(first_socket), PortBinding::shared));
  }
  attach_shard_filter(first_socket, shard_count);
  sockets.resize(shard_count);
  return sockets;
}

}  // namespace zephyr
