#pragma once

#include <vector>

#include "net/socket_address.h"

namespace zephyr {

/// Orders the addresses of a host name. The host of a paused relay still completes TCP handshakes,
/// so only the silence of a connection shows that another address is better.
class AddressRanking {
 public:
  void record_silence(const SocketAddress& address);

  /// Moves the addresses that have been silent to the end, the most recent one last.
  void sort_addresses(std::vector<SocketAddress>& addresses) const;

 private:
  static constexpr size_t max_address_count = 256;

  /// Oldest first.
  std::vector<SocketAddress> silent_addresses_;
};

}  // namespace zephyr
