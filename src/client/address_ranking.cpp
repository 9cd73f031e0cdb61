#include "client/address_ranking.h"

#include <algorithm>

namespace zephyr {

void AddressRanking::record_silence(const SocketAddress& address) {
  std::erase(silent_addresses_, address);
  if (silent_addresses_.size() == max_address_count) {
    silent_addresses_.erase(silent_addresses_.begin());
  }
  silent_addresses_.push_back(address);
}

void AddressRanking::sort_addresses(std::vector<SocketAddress>& addresses) const {
  for (const SocketAddress& address : silent_addresses_) {
    if (const auto entry = std::ranges::find(addresses, address); entry != addresses.end()) {
      std::rotate(entry, entry + 1, addresses.end());
    }
  }
}

}  // namespace zephyr
