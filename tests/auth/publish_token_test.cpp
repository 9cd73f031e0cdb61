#include "auth/publish_token.h"

#include <gmock/gmock.h>

#include <jwt/jwt.hpp>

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

TEST_F(TokenTest, ValidatesRegisteredClaims) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"exp": 1000060.5})", ""},
      {R"({"exp": 1800000000000})", "not milliseconds"},
      {R"({"exp": 1.8e12})", "not milliseconds"},
      {R"({"exp": "1000060"})", "is a JSON string"},
      {R"({"exp": true})", "is a JSON boolean"},
      {R"({"exp": null})", "is missing"},
      {R"({"exp": -1})", "expired"},
      {R"({"nbf": 1000002})", ""},
      {R"({"nbf": 1000010})", "10 s in the future"},
      {R"({"nbf": "1"})", R"("nbf" claim is a JSON string)"},
      {R"({"nbf": 1800000000000})", "not milliseconds"},
      {R"({"aud": "zephyr"})", ""},
      {R"({"aud": ["billing", "zephyr"]})", ""},
      {R"({"aud": "billing"})", "auth.token_audience"},
      {R"({"aud": []})", "auth.token_audience"},
      {R"({"scope": "play publish"})", ""},
      {R"({"scope": "republish"})", "not a publish token"}};
  for (const auto& [patch, expected_error] : cases) {
    nlohmann::json claims{{"sub", name.get_text()}, {"scope", "publish"}, {"exp", 1'000'060}};
    claims.merge_patch(nlohmann::json::parse(patch));
    jwt::jwt_object token{jwt::params::algorithm("HS256"),
                          jwt::params::secret(to_string_view(key))};
    for (const auto& [claim_name, value] : claims.items()) {
      token.add_claim(claim_name, nlohmann::json(value));
    }
    const std::string error = get_error(token.signature(), now);
    EXPECT_THAT(error, HasSubstr(expected_error)) << patch;
    EXPECT_EQ(error.empty(), *expected_error == 0) << patch << error;
  }
}

TEST_F(TokenTest, GrantOutlivesTokenWithinItsLimits) {
  constexpr TokenScope scope = TokenScope::replay;
  const std::string token = create_token(key, scope, name, now + 60s);
  const std::string grant = verifier.create_grant(token, name, {scope, now + 1h, {7, 7}}, now);
  EXPECT_TRUE(verifier.verify_token_or_grant(token, scope, name, now, {{8, 8}}));
  EXPECT_TRUE(verifier.verify_token_or_grant(grant, scope, name, now + 59min, {{7, 7}}));
  EXPECT_FALSE(verifier.verify_token_or_grant(grant, scope, name, now + 1h, {{7, 7}}));
  EXPECT_FALSE(verifier.verify_token_or_grant(grant, scope, name, now, {{8, 8}}));
  EXPECT_FALSE(
      verifier.verify_token_or_grant(grant, scope, *StreamName::parse("other"), now, {{7, 7}}));
  EXPECT_FALSE(verifier.verify_token_or_grant(grant, TokenScope::publish, name, now, {{7, 7}}));
  EXPECT_FALSE(verifier.verify_token(grant, scope, name, now));
  verifier.set_policy({.keys = {derive_token_key(to_byte_span("another secret"))}});
  EXPECT_FALSE(verifier.verify_token_or_grant(grant, scope, name, now, {{7, 7}}));
}

TEST_F(TokenTest, OnlyAValidTokenWithTheClaimAndItsGrantReplayWithoutQuorum) {
  constexpr TokenScope scope = TokenScope::replay;
  const TokenClaims claims{
      scope, name.get_text(), now + 60s, {}, {}, {}, {}, /*replays_without_quorum=*/true};
  const std::string token = create_token(key, claims);
  const StreamName other_name = *StreamName::parse("other");
  for (const bool is_anonymous : {false, true}) {
    verifier.set_policy({.keys = {key}, .allows_anonymous_replay = is_anonymous});
    const std::string grant = verifier.create_grant(token, name, {scope, now + 1h, {7, 7}}, now);
    EXPECT_TRUE(verifier.allows_replay_without_quorum(token, name, now));
    EXPECT_TRUE(verifier.allows_replay_without_quorum(grant, name, now + 59min));
    EXPECT_TRUE(verifier.find_grant_generations(grant, scope));
    EXPECT_FALSE(verifier.allows_replay_without_quorum(token, name, now + 60s));
    EXPECT_FALSE(verifier.allows_replay_without_quorum(token, other_name, now));
    for (const std::string& credential :
         {std::string(), create_token(key, scope, name, now + 60s),
          create_token(derive_token_key(to_byte_span("another secret")), claims)}) {
      EXPECT_FALSE(verifier.allows_replay_without_quorum(credential, name, now));
    }
  }
  EXPECT_EQ(verifier.create_grant(token, other_name, {scope, now + 1h}, now), "");
}

TEST_F(TokenTest, GrantNeedsCredentialOfItsScopeAndStream) {
  const Grant grant{TokenScope::replay, now + 1h};
  const StreamName other_name = *StreamName::parse("other");
  for (const std::string& token : {create_token(key, TokenScope::play, name, now + 60s),
                                   create_token(key, grant.scope, other_name, now + 60s)}) {
    EXPECT_EQ(verifier.create_grant(token, name, grant, now), "");
  }
  // A token can expire between the admission and the grant.
  EXPECT_NE(verifier.create_grant(create_token(key, grant.scope, name, now), name, grant, now), "");
}

TEST_F(TokenTest, GrantCoversNoEarlierBroadcast) {
  constexpr TokenScope scope = TokenScope::replay;
  const std::string token = create_token(key, scope, name, now + 60s);
  const std::string grant = verifier.create_grant(token, name, {scope, now + 1h, {5, 7}}, now);
  EXPECT_TRUE(verifier.verify_token_or_grant(grant, scope, name, now, {{5, 7}}));
  EXPECT_EQ(verifier.verify_token_or_grant(grant, scope, name, now, {{4, 7}}).error().message,
            "the grant does not cover generation 4 of stream " + name.get_text());
  EXPECT_EQ(verifier.find_grant_generations(grant, scope).value().first, 5);
  // As releases without a lower bound issue it.
  const std::string unbounded_grant =
      verifier.create_grant(token, name, {scope, now + 1h, {0, 7}}, now);
  EXPECT_TRUE(verifier.verify_token_or_grant(unbounded_grant, scope, name, now, {{1, 7}}));
}

}  // namespace
}  // namespace zephyr
