#pragma once

#include <string>
#include <vector>

#include "net/socket_address.h"

namespace zephyr {

struct WebrtcConfig {
  /// The UDP `host:port`; empty disables WHIP and WHEP.
  std::string address;
  /// The numeric addresses that peers are told to send to. If empty, the socket's own.
  std::vector<HostPort> public_addresses;
};

}  // namespace zephyr
