#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace zephyr {

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

/// Splits `host:port` or `[ipv6]:port`.
Result<HostPort> parse_host_port(std::string_view text);

/// True if the host of `host_port` is an IP address, whose resolution asks no name server.
[[nodiscard]] bool has_numeric_host(std::string_view host_port);

/// An IPv4 or IPv6 address with a port.
class SocketAddress {
 public:
  SocketAddress() = default;
  SocketAddress(const sockaddr* address, socklen_t size);

  /// Parses `host:port`. Blocks while a host name is resolved, and takes its first address.
  static Result<SocketAddress> resolve(std::string_view text);

  /// Returns every address of the host, at least one, in the resolver's order of preference.
  static Result<std::vector<SocketAddress>> resolve_all(std::string_view text);

  /// The address that a socket is bound to.
  static SocketAddress from_socket(int descriptor);

  [[nodiscard]] const sockaddr* data() const {
    return reinterpret_cast<const sockaddr*>(&storage_);
  }
  [[nodiscard]] socklen_t size() const { return size_; }
  [[nodiscard]] int get_family() const { return storage_.sin6_family; }
  [[nodiscard]] uint16_t get_port() const { return ntohs(storage_.sin6_port); }
  [[nodiscard]] SocketAddress with_port(uint16_t port) const {
    SocketAddress address = *this;
    address.storage_.sin6_port = htons(port);
    return address;
  }
  /// The numeric host, without brackets.
  [[nodiscard]] std::string get_host() const;
  /// The 4 or 16 bytes of the host, in network order.
  [[nodiscard]] ByteSpan get_host_bytes() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] std::string to_string() const;

  bool operator==(const SocketAddress& other) const {
    return get_port() == other.get_port() &&
           std::ranges::equal(get_host_bytes(), other.get_host_bytes());
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& address) {
    return Hash::combine(std::move(hash), to_string_view(address.get_host_bytes()),
                         address.get_port());
  }

  /// Converts to a Boost.Asio TCP or UDP endpoint.
  template <typename Endpoint>
  [[nodiscard]] Endpoint to_endpoint() const {
    Endpoint endpoint;
    std::memcpy(endpoint.data(), data(), size_);
    return endpoint;
  }

 private:
  /// Also holds a `sockaddr_in`, whose family and port have the same offsets.
  sockaddr_in6 storage_{};
  socklen_t size_ = 0;
};

}  // namespace zephyr
