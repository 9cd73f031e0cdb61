#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "base/time.h"
#include "net/udp_socket.h"

namespace zephyr {

/// Provides one bound UDP socket for each local address that receives a datagram, for a library
/// that cannot choose the source address of its replies. Not thread-safe, except `get_port`.
class UdpAddressAcceptor {
 public:
  /// Datagrams to further addresses are discarded.
  static constexpr size_t max_address_count = 256;

  /// Throws if `address` cannot be bound.
  explicit UdpAddressAcceptor(const SocketAddress& address);

  /// Waits up to `timeout`, and returns sockets for the addresses that have received their first
  /// datagram. With a wildcard `address` that datagram is discarded, so the peer must repeat it.
  std::vector<FileDescriptor> accept_addresses(Duration timeout);

  [[nodiscard]] uint16_t get_port() const { return port_; }

 private:
  /// Open until it is returned, if `address` is not a wildcard.
  FileDescriptor specific_socket_;
  std::optional<UdpSocket> wildcard_socket_;
  uint16_t port_;
  absl::flat_hash_set<SocketAddress> accepted_addresses_;
};

}  // namespace zephyr
