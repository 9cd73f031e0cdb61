#include "testbed/hosts/host_record.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

TEST(HostRecordTest, LoadStallExemptsOnlyClientsWithoutARelayOnTheirMachine) {
  HostRecord host{.processor_stalls = {{1s, 2s}}, .load_stalls = {{3s, 4s}}};
  EXPECT_THAT(host.list_exempt_stalls(), testing::SizeIs(2));
  host.nodes.emplace_back();
  EXPECT_EQ(host.list_exempt_stalls(), host.processor_stalls);
}

}  // namespace
}  // namespace zephyr
