#include <gtest/gtest.h>

#include "wire/crc32c.h"

namespace zephyr {
namespace {

TEST(PortableCrc32cTest, MatchesCheckValueAtEverySplit) {
  const ByteSpan input = to_byte_span("123456789");
  for (size_t offset = 0; offset <= input.size(); ++offset) {
    EXPECT_EQ(compute_crc32c(input.subspan(offset), compute_crc32c(input.first(offset))),
              0xe3069283);
  }
}

}  // namespace
}  // namespace zephyr
