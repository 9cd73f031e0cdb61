#include "relay/backbone_address.h"

#include <system_error>

#include "net/udp_socket.h"

namespace zephyr {
namespace {

SocketAddress create_address(const std::string& numeric_host, uint16_t port) {
  return get_value_or_throw(SocketAddress::resolve(fmt::format("[{}]:{}", numeric_host, port)));
}

std::optional<SocketAddress> find_explicit_loopback_address(std::string_view host_port) {
  if (!has_numeric_host(host_port) && !host_port.starts_with("localhost:")) {
    return std::nullopt;
  }
  const Result<SocketAddress> address = SocketAddress::resolve(host_port);
  return address && address->is_loopback() ? std::optional(*address) : std::nullopt;
}

}  // namespace

// An IPv6 socket also carries IPv4, but a kernel can be booted without IPv6.
SocketAddress create_wildcard_address(uint16_t port) {
  const FileDescriptor descriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return create_address(descriptor.is_open() ? "::" : "0.0.0.0", port);
}

SocketAddress select_backbone_address(const Topology& topology, NodeId local_node) {
  const std::string& host_port = topology.find_node(local_node)->backbone_address;
  const std::optional<SocketAddress> own_address = find_explicit_loopback_address(host_port);
  const auto is_reachable_from_own_address = [&](NodeId node) {
    const auto address = find_explicit_loopback_address(topology.find_node(node)->backbone_address);
    return address && address->get_family() == own_address->get_family();
  };
  return own_address && std::ranges::all_of(topology.list_nodes(), is_reachable_from_own_address)
             ? *own_address
             : create_wildcard_address(get_value_or_throw(parse_host_port(host_port)).port);
}

Result<SocketAddress> resolve_backbone_address(std::string_view host_port) {
  Result<SocketAddress> address = SocketAddress::resolve(host_port);
  if (address && address->is_loopback() && !find_explicit_loopback_address(host_port)) {
    return create_wildcard_address(address->get_port());
  }
  return address;
}

Result<void> check_route(const SocketAddress& listen_address, const SocketAddress& destination) {
  int error = 0;
  try {
    const FileDescriptor descriptor = bind_udp_socket(create_address(listen_address.get_host(), 0));
    if (connect(descriptor.get_value(), destination.data(), destination.size()) == 0) {
      return {};
    }
    error = errno;
  } catch (const std::runtime_error& failure) {
    return make_error("{}", failure.what());
  }
  const std::string_view family = destination.get_family() == AF_INET6 ? "IPv6" : "IPv4";
  if (error == EAFNOSUPPORT) {
    return make_error("{} is an {} address, which backbone.listen = {} cannot reach",
                      destination.to_string(), family, listen_address.to_string());
  }
  return make_error("this host has no {} route from backbone.listen = {} to {}: {}", family,
                    listen_address.to_string(), destination.to_string(),
                    std::system_category().message(error));
}

}  // namespace zephyr
