#include "base/digest.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

std::string format_hmac(std::string_view key, std::string_view input) {
  return format_hex_bytes(compute_hmac_sha256(to_byte_span(key), to_byte_span(input)));
}

TEST(DigestTest, HmacDoesNotDependOnThePreviousCall) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(format_hmac("key", "input"),
              "9e089ec13af881a8ac227a736c3e7c490ea3b4afca0c5f83dff6393b683a72e3");
    EXPECT_EQ(format_hmac({}, {}),
              "b613679a0814d9ec772f95d778c35fc5ff1697c493715653c6c712144292c5ad");
    EXPECT_EQ(format_hmac(std::string(100, 'k'), "input"),
              "7fb8e3de84780bbddacc8d3d02ee1e93d55c612182bc31e90b74b18517b5047d");
  }
}

}  // namespace
}  // namespace zephyr
