#include "base/publish_token.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::HasSubstr;

class TokenTest : public testing::Test {
 public:
  std::string get_error(std::string_view token, WallTime time) const {
    const Result<void> result = verifier.verify_token(token, TokenScope::publish, name, time);
    return result ? "" : result.error().message;
  }

  Bytes key = derive_token_key(to_byte_span("secret"));
  StreamName name = *StreamName::parse("europe.a");
  WallTime now{1'000'000s};
  TokenVerifier verifier{{.keys = {key}}};
  std::string valid_token = create_token(key, TokenScope::publish, name, now + 60s);
};

TEST_F(TokenTest, AcceptsUntilExpiry) {
  EXPECT_EQ(get_error(valid_token, now + 59s), "");
  EXPECT_THAT(get_error(valid_token, now + 60s), HasSubstr("expired"));
}

TEST_F(TokenTest, SignsWithAllBytesOfBinaryKey) {
  key[3] = 0;
  verifier.set_policy({.keys = {key}});
  EXPECT_EQ(get_error(create_token(key, TokenScope::publish, name, now + 60s), now), "");
}

TEST_F(TokenTest, RejectsOtherStreamAndOtherScope) {
  const StreamName other = *StreamName::parse("europe.b");
  EXPECT_THAT(get_error(create_token(key, TokenScope::publish, other, now + 60s), now),
              HasSubstr("not a publish token"));
  EXPECT_THAT(get_error(create_token(key, TokenScope::play, name, now + 60s), now),
              HasSubstr("not a publish token"));
}

TEST_F(TokenTest, RejectsEveryTruncationAndAlteredCharacter) {
  for (size_t index = 0; index < valid_token.size(); ++index) {
    std::string altered = valid_token;
    altered[index] ^= 1;
    EXPECT_NE(get_error(altered, now), "") << index;
    EXPECT_NE(get_error(valid_token.substr(0, index), now), "") << index;
  }
}

TEST_F(TokenTest, RotatesKeys) {
  const Bytes new_key = derive_token_key(to_byte_span("another secret"));
  verifier.set_policy({.keys = {new_key, key}});
  EXPECT_EQ(get_error(valid_token, now), "");
  verifier.set_policy({.keys = {new_key}});
  EXPECT_THAT(get_error(valid_token, now), HasSubstr("signature"));
}

TEST_F(TokenTest, AllowsAnonymousPublishOnlyByPolicy) {
  EXPECT_THAT(get_error("", now), HasSubstr("needs a publish token"));
  verifier.set_policy({.allows_anonymous_publish = true});
  EXPECT_EQ(get_error("", now), "");
}

}  // namespace
}  // namespace zephyr
