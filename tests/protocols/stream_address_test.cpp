#include "protocols/stream_address.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace zephyr {
namespace {

TEST(StreamAddressTest, GivesOneNameForEverySplitOfAppAndKey) {
  for (const char* text :
       {"live/eu.a-1?token=t.1", "live?token=t.1/eu.a-1", "/live/eu.a-1?token=t.1/",
        "live//eu.a-1?x=y&token=t%2E1", "live/eu.a%2d1/?token=t.1", "live?x=y/eu.a-1?token=t.1"}) {
    const StreamAddress address = get_value_or_throw(parse_stream_address(text));
    EXPECT_EQ(address.name.get_text(), "eu.a-1") << text;
    EXPECT_EQ(address.token, "t.1") << text;
  }
}

TEST(StreamAddressTest, RejectsOtherFormsWithoutRepeatingToken) {
  for (const char* text : {"", "live?token=secret", "vod/a?token=secret", "live/a/b?token=secret",
                           "live/a&token=secret", "live/%2e%2e", "live/a%2Fb", "live/a%"}) {
    const auto address = parse_stream_address(text);
    ASSERT_FALSE(address) << text;
    EXPECT_THAT(address.error().message, testing::Not(testing::HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace zephyr
