#pragma once

#include "net/socket_address.h"
#include "topology/topology.h"

/// The addresses at which the backbone listens, and those that it can reach from there.
namespace zephyr {

/// All interfaces of both families.
SocketAddress create_wildcard_address(uint16_t port);

/// The default of `backbone.listen`: all interfaces of both families, or the node's own address if
/// every node of `topology` has an explicit loopback address of one family. Asks no name server.
SocketAddress select_backbone_address(const Topology& topology, NodeId local_node);

/// Resolves `backbone.listen`. A host's own name often resolves to loopback on that host only, as
/// to 127.0.1.1 on Debian; such a name stands for all interfaces.
Result<SocketAddress> resolve_backbone_address(std::string_view host_port);

/// Explains why a UDP socket at `listen_address` cannot send to `destination`. Sends nothing.
Result<void> check_route(const SocketAddress& listen_address, const SocketAddress& destination);

}  // namespace zephyr
