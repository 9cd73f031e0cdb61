#pragma once

#include <vector>

#include "base/file_descriptor.h"
#include "net/socket_address.h"

namespace zephyr {

/// Binds `shard_count` UDP sockets to `address`, among which the kernel steers each datagram to the
/// one that `select_datagram_shard` names. Sockets that share the address later receive nothing.
/// Throws if the address is in use.
std::vector<FileDescriptor> bind_shard_sockets(const SocketAddress& address, size_t shard_count);

}  // namespace zephyr
