#include "net/udp_address_acceptor.h"

#include <poll.h>

#include "net/address_scope.h"

namespace zephyr {
namespace {

/// Sockets of one user that all have this option can bind a wildcard and specific addresses.
void share_port(int descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &enabled, sizeof(enabled));
}

/// Returns a closed descriptor if the train's local address cannot be bound.
FileDescriptor bind_local_address(const DatagramTrain& train, uint16_t port) {
  const ByteSpan host = get_unmapped_host_bytes(train.local_address);
  const bool is_ipv4 = host.size() == sizeof(in_addr);
  sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(port)};
  sockaddr_in6 ipv6{};
  // The source has the scope id that a link-local address needs.
  std::memcpy(&ipv6, train.source.data(), train.source.size());
  ipv6.sin6_port = htons(port);
  std::memcpy(is_ipv4 ? static_cast<void*>(&ipv4.sin_addr) : &ipv6.sin6_addr, host.data(),
              host.size());
  const SocketAddress address =
      is_ipv4 ? SocketAddress(reinterpret_cast<const sockaddr*>(&ipv4), sizeof(ipv4))
              : SocketAddress(reinterpret_cast<const sockaddr*>(&ipv6), sizeof(ipv6));
  FileDescriptor descriptor(socket(address.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  share_port(descriptor.get_value());
  return bind(descriptor.get_value(), address.data(), address.size()) == 0 ? std::move(descriptor)
                                                                           : FileDescriptor();
}

}  // namespace

UdpAddressAcceptor::UdpAddressAcceptor(const SocketAddress& address)
    : specific_socket_(bind_udp_socket(address)),
      port_(SocketAddress::from_socket(specific_socket_.get_value()).get_port()) {
  if (is_wildcard_address(address)) {
    // Only after the bind, which must fail if another relay uses the port.
    share_port(specific_socket_.get_value());
    wildcard_socket_.emplace(std::exchange(specific_socket_, FileDescriptor()));
  }
}

std::vector<FileDescriptor> UdpAddressAcceptor::accept_addresses(Duration timeout) {
  std::vector<FileDescriptor> sockets;
  pollfd descriptor{
      wildcard_socket_ ? wildcard_socket_->get_descriptor() : specific_socket_.get_value(), POLLIN,
      0};
  if (poll(&descriptor, 1, static_cast<int>(timeout / 1ms)) <= 0) {
    return sockets;
  }
  if (!wildcard_socket_) {
    sockets.push_back(std::exchange(specific_socket_, FileDescriptor()));
    return sockets;
  }
  wildcard_socket_->receive_trains([&](const DatagramTrain& train) {
    if (accepted_addresses_.size() == max_address_count ||
        accepted_addresses_.contains(train.local_address)) {
      return;
    }
    if (FileDescriptor socket = bind_local_address(train, port_); socket.is_open()) {
      accepted_addresses_.insert(train.local_address);
      sockets.push_back(std::move(socket));
    }
  });
  return sockets;
}

}  // namespace zephyr
