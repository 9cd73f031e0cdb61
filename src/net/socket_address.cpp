#include "net/socket_address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <cassert>
#include <cstring>

namespace zephyr {

Result<HostPort> parse_host_port(std::string_view text) {
  const size_t separator = text.rfind(':');
  uint32_t port = 0;
  if (separator == std::string_view::npos || separator == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(separator + 1)), &port) || port > 65535) {
    return make_error(R"(address "{}" is invalid; expected HOST:PORT with a port up to 65535)",
                      text);
  }
  std::string_view host = text.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return HostPort{std::string(host), static_cast<uint16_t>(port)};
}

bool has_numeric_host(std::string_view host_port) {
  const std::string host = parse_host_port(host_port).value_or(HostPort{}).host;
  const std::string host_without_scope = host.substr(0, host.find('%'));
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host_without_scope.c_str(), &address) == 1;
}

SocketAddress::SocketAddress(const sockaddr* address, socklen_t size) : size_(size) {
  assert(size <= sizeof(storage_));
  std::memcpy(&storage_, address, size);
}

Result<SocketAddress> SocketAddress::resolve(std::string_view text) {
  const Result<std::vector<SocketAddress>> addresses = resolve_all(text);
  if (!addresses) {
    return std::unexpected(addresses.error());
  }
  return addresses->front();
}

Result<std::vector<SocketAddress>> SocketAddress::resolve_all(std::string_view text) {
  const Result<HostPort> parts = parse_host_port(text);
  if (!parts) {
    return std::unexpected(parts.error());
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int status =
      getaddrinfo(parts->host.c_str(), std::to_string(parts->port).c_str(), &hints, &results);
  if (status != 0) {
    return make_error(R"(cannot resolve "{}": {})", text, gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    addresses.emplace_back(result->ai_addr, result->ai_addrlen);
  }
  freeaddrinfo(results);
  return addresses;
}

SocketAddress SocketAddress::from_socket(int descriptor) {
  SocketAddress address;
  address.size_ = sizeof(address.storage_);
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address.storage_), &address.size_);
  return address;
}

std::string SocketAddress::get_host() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(data(), size_, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

ByteSpan SocketAddress::get_host_bytes() const {
  const auto* bytes = reinterpret_cast<const uint8_t*>(&storage_);
  return get_family() == AF_INET6
             ? ByteSpan(bytes + offsetof(sockaddr_in6, sin6_addr), sizeof(in6_addr))
             : ByteSpan(bytes + offsetof(sockaddr_in, sin_addr), sizeof(in_addr));
}

bool SocketAddress::is_loopback() const {
  const std::string host = get_host();
  return host.starts_with("127.") || host == "::1";
}

std::string SocketAddress::to_string() const {
  return get_family() == AF_INET6 ? fmt::format("[{}]:{}", get_host(), get_port())
                                  : fmt::format("{}:{}", get_host(), get_port());
}

}  // namespace zephyr
