#include "protocols/webrtc/address_table.h"

namespace zephyr {

void AddressTable::add_address(const SocketAddress& address, WebrtcSessionId session) {
  const std::lock_guard lock(mutex_);
  hosts_[address.with_port(0)].sessions_by_port[address.get_port()] = session;
}

void AddressTable::remove_address(const SocketAddress& address, WebrtcSessionId session) {
  const std::lock_guard lock(mutex_);
  const auto host = hosts_.find(address.with_port(0));
  if (host == hosts_.end()) {
    return;
  }
  auto& sessions = host->second.sessions_by_port;
  if (const auto entry = sessions.find(address.get_port());
      entry != sessions.end() && entry->second == session) {
    sessions.erase(entry);
  }
  if (sessions.empty()) {
    hosts_.erase(host);
  }
}

std::optional<WebrtcSessionId> AddressTable::find_session(const SocketAddress& address) const {
  const std::lock_guard lock(mutex_);
  const auto host = hosts_.find(address.with_port(0));
  if (host == hosts_.end()) {
    return std::nullopt;
  }
  const auto& sessions = host->second.sessions_by_port;
  const auto entry = sessions.find(address.get_port());
  return entry == sessions.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<WebrtcSessionId> AddressTable::select_rebinding_candidates(
    const SocketAddress& address) {
  std::vector<WebrtcSessionId> candidates;
  const std::lock_guard lock(mutex_);
  const auto host = hosts_.find(address.with_port(0));
  if (host == hosts_.end()) {
    return candidates;
  }
  auto& [sessions, last_port] = host->second;
  auto entry = sessions.upper_bound(last_port);
  for (size_t count = std::min(sessions.size(), max_candidate_count); count > 0; --count, ++entry) {
    entry = entry == sessions.end() ? sessions.begin() : entry;
    last_port = entry->first;
    if (std::ranges::find(candidates, entry->second) == candidates.end()) {
      candidates.push_back(entry->second);
    }
  }
  return candidates;
}

}  // namespace zephyr
