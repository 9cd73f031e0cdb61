#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <jwt/jwt.hpp>

#include "auth/publish_token.h"

namespace zephyr {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class TokenIdentityTest : public testing::Test {
 protected:
  TokenIdentityTest() { verifier_.set_revocations(revocations_); }

  std::string sign_play_token(const json& claims) const {
    jwt::jwt_object token{jwt::params::algorithm("HS256"),
                          jwt::params::secret(to_string_view(key_))};
    json all_claims{{"sub", "europe.a"}, {"scope", "play publish"}, {"exp", 2000}};
    all_claims.update(claims);
    for (const auto& [claim_name, value] : all_claims.items()) {
      token.add_claim(claim_name, json(value));
    }
    return token.signature();
  }

  std::string get_error(std::string_view credential, TokenScope scope = TokenScope::play) const {
    const Result<void> result = verifier_.verify_token_or_grant(credential, scope, name_, now_);
    return result ? "" : result.error().message;
  }

  std::string create_grant(std::string_view credential) const {
    return verifier_.create_grant(credential, name_, {TokenScope::play, now_ + 1000h}, now_);
  }

  Bytes key_ = derive_token_key(to_byte_span("secret"));
  StreamName name_ = *StreamName::parse("europe.a");
  WallTime now_{1000s};
  RevocationList revocations_;
  TokenVerifier verifier_{{.keys = {key_}, .allows_anonymous_play = false}};
};

TEST_F(TokenIdentityTest, UserRevocationSparesOnlyLaterTokens) {
  revocations_.add_revocation({compute_user_key("42"), /*issued_before_s=*/900});
  for (const json& claims : {json{{"uid", "42"}, {"iat", 899}}, json{{"uid", 42}, {"iat", 899.9}},
                             json{{"uid", "42"}}, json{{"uid", "42"}, {"iat", 1.8e12}}}) {
    EXPECT_EQ(get_error(sign_play_token(claims)), revoked_token_message) << claims;
  }
  for (const json& claims : {json{{"uid", "42"}, {"iat", 900}}, json{{"jti", "42"}},
                             json{{"uid", "420"}}, json::object()}) {
    EXPECT_EQ(get_error(sign_play_token(claims)), "") << claims;
  }
  EXPECT_THAT(get_error(sign_play_token({{"uid", {1, 2}}})), HasSubstr(R"("uid" claim must)"));
}

TEST_F(TokenIdentityTest, RevocationCoversGrantsAndExpiredPublishTokens) {
  const std::string token = sign_play_token({{"jti", "é/1"}});
  const std::string grant = create_grant(create_grant(token));
  ASSERT_EQ(get_error(grant), "");
  ASSERT_TRUE(verifier_.has_only_expired(token, TokenScope::publish, name_, now_ + 1h));
  revocations_.add_revocation({compute_token_key("é/1")});
  EXPECT_EQ(get_error(grant), revoked_token_message);
  EXPECT_FALSE(verifier_.has_only_expired(token, TokenScope::publish, name_, now_ + 1h));
}

TEST_F(TokenIdentityTest, RevocableGrantHasALimitedLifetime) {
  const std::string grant = create_grant(sign_play_token({{"jti", "1"}}));
  now_ += max_revocable_grant_lifetime;
  EXPECT_THAT(get_error(grant), HasSubstr("expired"));
}

TEST_F(TokenIdentityTest, AnonymousPlayRefusesOnlyARevokedToken) {
  verifier_.set_policy({.keys = {key_}});
  revocations_.add_revocation({compute_token_key("1")});
  EXPECT_EQ(get_error(sign_play_token({{"jti", "1"}})), revoked_token_message);
  for (const char* token : {"", ".", "a.b", "a..b", "..."}) {
    EXPECT_EQ(get_error(token), "");
  }
}

TEST_F(TokenIdentityTest, PrefixCoversOnlyLivePlay) {
  EXPECT_EQ(get_error(sign_play_token({{"sub", "europe.*"}})), "");
  EXPECT_EQ(get_error(sign_play_token({{"sub", "*"}})), "");
  EXPECT_NE(get_error(sign_play_token({{"sub", "asia.*"}})), "");
  EXPECT_NE(get_error(sign_play_token({{"sub", "europe."}})), "");
  EXPECT_NE(get_error(sign_play_token({{"sub", "*"}}), TokenScope::publish), "");
}

struct PemKeyPair {
  std::string private_key;
  std::string public_key;
};

/// Takes ownership of `key`.
PemKeyPair format_key_pair(EVP_PKEY* key) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new(BIO_s_mem()), BIO_free);
  const auto take_output = [&] {
    std::string text(BIO_ctrl_pending(output.get()), '\0');
    BIO_read(output.get(), text.data(), static_cast<int>(text.size()));
    return text;
  };
  PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr);
  PemKeyPair pair{take_output()};
  PEM_write_bio_PUBKEY(output.get(), key);
  pair.public_key = take_output();
  EVP_PKEY_free(key);
  return pair;
}

TEST_F(TokenIdentityTest, PublicKeyVerifiesTokensThatARelayCannotIssue) {
  for (const PemKeyPair& pair :
       {format_key_pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519")),
        format_key_pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")),
        format_key_pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", size_t{2048}))}) {
    const PublicTokenKey key(AsymmetricKey::parse_public_key(pair.public_key).value(), {&key_, 1});
    verifier_.set_policy({.public_keys = {key}, .allows_anonymous_play = false});
    const TokenClaims claims{TokenScope::play, "europe.a", now_ + 1s};
    std::string token =
        create_token(AsymmetricKey::parse_private_key(pair.private_key).value(), claims);
    const std::string grant = create_grant(token);
    EXPECT_EQ(get_error(token), "");
    EXPECT_EQ(get_error(grant), "");
    EXPECT_THAT(get_error(create_token(key.grant_keys[0], claims)), HasSubstr("only for a grant"));
    EXPECT_THAT(get_error(create_token(to_byte_span(pair.public_key), claims)),
                HasSubstr("signature is invalid"));
    EXPECT_THAT(get_error(token.substr(0, token.rfind('.') + 1)), HasSubstr("is invalid"));
    token[token.find('.') + 2] ^= 1;
    EXPECT_THAT(get_error(token), HasSubstr("signature is invalid"));
    verifier_.set_policy({.keys = {key_}, .allows_anonymous_play = false});
    EXPECT_THAT(get_error(grant), HasSubstr("signature is invalid"));
  }
}

TEST_F(TokenIdentityTest, NamesWhatIsWrongWithAPublicKeyFile) {
  const PemKeyPair pair = format_key_pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-384"));
  for (const auto& [text, problem] : {std::pair{pair.private_key, "has a private key"},
                                      {pair.public_key, "384 bits; expected"},
                                      {pair.public_key + pair.public_key, "several"},
                                      {"", "no PUBLIC KEY"}}) {
    EXPECT_THAT(AsymmetricKey::parse_public_key(text).error().message, HasSubstr(problem));
  }
}

}  // namespace
}  // namespace zephyr
