#pragma once

#include "topology/topology.h"

namespace zephyr {

/// Returns the client addresses of `node` that use TLS; the others are empty. A client that came
/// over TLS would reveal its token at those.
inline NodeSpec select_tls_addresses(const NodeSpec& node) {
  const auto select_address = [](const std::string& address, std::string_view scheme) {
    return address.starts_with(scheme) ? address : std::string();
  };
  return {.native_address = select_address(node.native_address, "tls://"),
          .rtmp_url = select_address(node.rtmp_url, "rtmps://"),
          .http_url = select_address(node.http_url, "https://")};
}

}  // namespace zephyr
