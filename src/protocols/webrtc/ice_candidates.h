#pragma once

#include <string_view>
#include <vector>

#include "net/address_scope.h"

namespace zephyr {

/// The host candidates of the WebRTC socket.
class IceCandidates {
 public:
  static constexpr size_t max_candidate_count = 16;

  /// Uses `public_addresses` if there are any, else `bound_address` or, for a wildcard, the
  /// addresses of the interfaces: those with a default route first, loopback last.
  IceCandidates(const SocketAddress& bound_address, const std::vector<HostPort>& public_addresses);

  /// The candidates for an offer with the HTTP header `Host: host_header`. An address that the
  /// header names comes first. If the host has a global address, no other private one is revealed.
  [[nodiscard]] std::vector<HostPort> select_candidates(std::string_view host_header) const;

 private:
  struct Candidate {
    HostPort address;
    AddressScope scope = AddressScope::global;
  };

  std::vector<Candidate> candidates_;
};

}  // namespace zephyr
