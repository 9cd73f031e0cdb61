#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "net/socket_address.h"
#include "protocols/webrtc/session_id.h"

namespace zephyr {

/// The session of each address that has sent an authentic packet. Each session bounds its own
/// entries. Thread-safe.
class AddressTable {
 public:
  /// Bounds the work for one datagram from an unknown port.
  static constexpr size_t max_candidate_count = 32;

  void add_address(const SocketAddress& address, WebrtcSessionId session);
  /// Leaves the entry if a later session has taken the address.
  void remove_address(const SocketAddress& address, WebrtcSessionId session);

  [[nodiscard]] std::optional<WebrtcSessionId> find_session(const SocketAddress& address) const;

  /// Returns the sessions whose port a NAT may have changed to that of `address`: those of its
  /// host. Successive calls return successive parts of a host with more than `max_candidate_count`.
  std::vector<WebrtcSessionId> select_rebinding_candidates(const SocketAddress& address);

 private:
  struct Host {
    /// Never empty.
    absl::btree_map<uint16_t, WebrtcSessionId> sessions_by_port;
    uint16_t last_candidate_port = 0;
  };

  mutable std::mutex mutex_;
  /// The keys have port 0.
  absl::flat_hash_map<SocketAddress, Host> hosts_;
};

}  // namespace zephyr
