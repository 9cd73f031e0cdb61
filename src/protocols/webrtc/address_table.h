#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "net/socket_address.h"
#include "protocols/webrtc/session_id.h"

namespace zephyr {

/// The session of each address that has passed a connectivity check. Each session bounds its own
/// entries. Thread-safe.
class AddressTable {
 public:
  void add_address(const SocketAddress& address, WebrtcSessionId session) {
    const std::lock_guard lock(mutex_);
    sessions_[address] = session;
  }

  /// Leaves the entry if a later session has taken the address.
  void remove_address(const SocketAddress& address, WebrtcSessionId session) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = sessions_.find(address);
        entry != sessions_.end() && entry->second == session) {
      sessions_.erase(entry);
    }
  }

  [[nodiscard]] std::optional<WebrtcSessionId> find_session(const SocketAddress& address) const {
    const std::lock_guard lock(mutex_);
    const auto entry = sessions_.find(address);
    return entry == sessions_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<SocketAddress, WebrtcSessionId> sessions_;
};

}  // namespace zephyr
