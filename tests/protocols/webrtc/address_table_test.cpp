#include "protocols/webrtc/address_table.h"

#include <gmock/gmock.h>

#include <set>

namespace zephyr {
namespace {

TEST(AddressTableTest, OffersEverySessionOfAHostInBoundedParts) {
  AddressTable table;
  const SocketAddress host = SocketAddress::resolve("127.0.0.1:1").value();
  const SocketAddress other_host = SocketAddress::resolve("127.0.0.2:1").value();
  constexpr uint16_t session_count = 3 * AddressTable::max_candidate_count;
  for (uint16_t index = 0; index < session_count; ++index) {
    table.add_address(host.with_port(1000 + index), WebrtcSessionId{index});
  }
  EXPECT_FALSE(table.find_session(host));
  EXPECT_THAT(table.select_rebinding_candidates(other_host), testing::IsEmpty());
  std::set<WebrtcSessionId> sessions;
  for (int round = 0; round < 3; ++round) {
    const std::vector<WebrtcSessionId> candidates = table.select_rebinding_candidates(host);
    EXPECT_EQ(candidates.size(), AddressTable::max_candidate_count);
    sessions.insert(candidates.begin(), candidates.end());
  }
  EXPECT_EQ(sessions.size(), session_count);
  for (uint16_t index = 0; index < session_count; ++index) {
    table.remove_address(host.with_port(1000 + index), WebrtcSessionId{index});
  }
  EXPECT_THAT(table.select_rebinding_candidates(host), testing::IsEmpty());
}

}  // namespace
}  // namespace zephyr
