#include "protocols/webrtc/ice_candidates.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <fstream>
#include <map>
#include <set>

namespace zephyr {
namespace {

/// The names of the interfaces that have an IPv4 default route.
std::set<std::string> list_default_interfaces() {
  std::set<std::string> names;
  std::ifstream routes("/proc/net/route");
  std::string rest_of_line;
  for (std::string name, destination; routes >> name >> destination;
       std::getline(routes, rest_of_line)) {
    if (destination == "00000000") {
      names.insert(name);
    }
  }
  return names;
}

/// Best first. An IPv6 wildcard socket receives IPv4 too.
std::vector<SocketAddress> list_interface_addresses(int socket_family) {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    throw_error("cannot list the network interfaces: {}; set webrtc.public_addresses",
                std::strerror(errno));
  }
  const std::set<std::string> default_interfaces = list_default_interfaces();
  std::multimap<std::tuple<bool, bool, bool>, SocketAddress> addresses_by_rank;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if ((entry->ifa_flags & IFF_UP) == 0 || (family != AF_INET && family != socket_family)) {
      continue;
    }
    const SocketAddress address(entry->ifa_addr,
                                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (const bool is_link_local = address.get_host().contains('%'); !is_link_local) {
      addresses_by_rank.emplace(std::tuple(get_address_scope(address) == AddressScope::loopback,
                                           !default_interfaces.contains(entry->ifa_name),
                                           (entry->ifa_flags & IFF_RUNNING) == 0),
                                address);
    }
  }
  freeifaddrs(interfaces);
  std::vector<SocketAddress> addresses;
  for (const auto& [rank, address] : addresses_by_rank) {
    addresses.push_back(address);
  }
  return addresses;
}

}  // namespace

IceCandidates::IceCandidates(const SocketAddress& bound_address,
                             const std::vector<HostPort>& public_addresses) {
  for (const HostPort& address : public_addresses) {
    candidates_.push_back({address});
  }
  if (!candidates_.empty()) {
    return;
  }
  for (const SocketAddress& address : is_wildcard_address(bound_address)
                                          ? list_interface_addresses(bound_address.get_family())
                                          : std::vector{bound_address}) {
    candidates_.push_back(
        {{address.get_host(), bound_address.get_port()}, get_address_scope(address)});
  }
}

std::vector<HostPort> IceCandidates::select_candidates(std::string_view host_header) const {
  const bool has_port = host_header.contains(':') && !host_header.ends_with(']');
  const std::string requested_host =
      parse_host_port(std::string(host_header) + (has_port ? "" : ":0")).value_or(HostPort()).host;
  const bool has_global_address =
      std::ranges::count(candidates_, AddressScope::global, &Candidate::scope) > 0;
  std::vector<HostPort> selected;
  for (const auto& [address, scope] : candidates_) {
    // A reverse proxy on this host names loopback on behalf of remote peers.
    if (address.host == requested_host && scope != AddressScope::loopback) {
      selected.insert(selected.begin(), address);
    } else if (scope == AddressScope::global || !has_global_address) {
      selected.push_back(address);
    }
  }
  selected.resize(std::min(selected.size(), max_candidate_count));
  return selected;
}

}  // namespace zephyr
