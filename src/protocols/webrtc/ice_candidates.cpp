#include "protocols/webrtc/ice_candidates.h"

#include <ifaddrs.h>
#include <net/if.h>

namespace zephyr {
namespace {

constexpr size_t max_candidate_count = 8;

}  // namespace

std::vector<HostPort> list_local_candidates(const SocketAddress& bound_address) {
  const uint16_t port = bound_address.get_port();
  if (std::ranges::any_of(bound_address.get_host_bytes(), [](uint8_t byte) { return byte != 0; })) {
    return {{bound_address.get_host(), port}};
  }
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    throw_error("cannot list the network interfaces: {}; set webrtc.public_addresses",
                std::strerror(errno));
  }
  std::vector<HostPort> candidates;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    // An IPv6 wildcard socket receives IPv4 too.
    if ((entry->ifa_flags & IFF_UP) == 0 ||
        (family != AF_INET && family != bound_address.get_family())) {
      continue;
    }
    const SocketAddress address(entry->ifa_addr,
                                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (const bool is_link_local = address.get_host().contains('%'); !is_link_local) {
      candidates.insert(address.is_loopback() ? candidates.end() : candidates.begin(),
                        {address.get_host(), port});
    }
  }
  freeifaddrs(interfaces);
  candidates.resize(std::min(candidates.size(), max_candidate_count));
  return candidates;
}

}  // namespace zephyr
