#include "net/address_scope.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(AddressScopeTest, ClassifiesBothFamilies) {
  const auto expect_scope = [](AddressScope scope, std::initializer_list<std::string> hosts) {
    for (const std::string& host : hosts) {
      EXPECT_EQ(get_address_scope(SocketAddress::resolve(host + ":1").value()), scope) << host;
    }
  };
  expect_scope(AddressScope::loopback, {"127.0.1.1", "[::1]", "[::ffff:127.0.0.1]"});
  expect_scope(AddressScope::private_network,
               {"10.255.0.1", "172.16.0.1", "172.31.255.1", "192.168.1.1", "100.127.0.1",
                "169.254.1.1", "[fd00::1]", "[fe80::1]", "[::ffff:10.0.0.1]"});
  expect_scope(AddressScope::global,
               {"11.0.0.1", "172.15.0.1", "172.32.0.1", "100.128.0.1", "[2001:db8::1]"});
}

}  // namespace
}  // namespace zephyr
