#pragma once

#include <vector>

#include "base/socket_address.h"

namespace zephyr {

/// Returns `bound_address` or, for a wildcard, the addresses of the interfaces, loopback last.
std::vector<HostPort> list_local_candidates(const SocketAddress& bound_address);

}  // namespace zephyr
