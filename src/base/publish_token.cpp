#include "base/publish_token.h"

#include <jwt/jwt.hpp>
#include <optional>

#include "base/digest.h"
#include "base/secret_file.h"

namespace zephyr {
namespace {

constexpr size_t max_token_size = 2048;

std::string get_scope_name(TokenScope scope) {
  return scope == TokenScope::publish ? "publish" : "play";
}

/// Returns the claims if `key` signed `token`. The signature is checked here, before any parsing,
/// because cpp-jwt's decoder compares it in variable time and reads the system clock.
std::optional<nlohmann::json> read_signed_claims(std::string_view token, ByteSpan key) {
  const size_t claims_start = token.find('.') + 1;
  const size_t claims_end = token.rfind('.');
  if (claims_start == 0 || claims_end < claims_start) {
    return std::nullopt;
  }
  const Digest digest = compute_hmac_sha256(key, to_byte_span(token.substr(0, claims_end)));
  std::string signature =
      jwt::base64_encode(reinterpret_cast<const char*>(digest.data()), digest.size());
  signature.resize(jwt::base64_uri_encode(signature.data(), signature.size()));
  if (!is_equal_secret(to_byte_span(signature), to_byte_span(token.substr(claims_end + 1)))) {
    return std::nullopt;
  }
  return nlohmann::json::parse(
      jwt::base64_uri_decode(token.data() + claims_start, claims_end - claims_start), nullptr,
      false);
}

Result<void> check_claims(nlohmann::json claims, TokenScope scope, const StreamName& name,
                          WallTime now) {
  if (!claims.is_object() || !claims["exp"].is_number()) {
    return make_error(R"(the token has no numeric "exp" claim)");
  }
  if (claims["scope"] != get_scope_name(scope) || claims["sub"] != name.get_text()) {
    return make_error("the token is not a {} token for stream {}", get_scope_name(scope),
                      name.get_text());
  }
  const double expired_s =
      std::chrono::duration<double>(now.time_since_epoch()).count() - claims["exp"].get<double>();
  if (expired_s >= 0) {
    return make_error("the token expired {:.0f} s ago", expired_s);
  }
  return {};
}

}  // namespace

Bytes derive_token_key(ByteSpan cluster_secret) {
  const Digest key = derive_key(cluster_secret, "zephyr token key 1");
  return to_bytes(to_byte_span(format_hex_bytes(key)));
}

Bytes read_token_key(const std::filesystem::path& directory) {
  return derive_token_key(read_secret_file(directory / cluster_secret_file_name));
}

std::string create_token(ByteSpan key, TokenScope scope, const StreamName& name, WallTime expiry) {
  jwt::jwt_object token{jwt::params::algorithm("HS256"), jwt::params::secret(to_string_view(key))};
  token.add_claim("sub", name.get_text());
  token.add_claim("scope", get_scope_name(scope));
  token.add_claim("exp", expiry);
  return token.signature();
}

TokenVerifier::TokenVerifier(TokenPolicy policy) {
  set_policy(std::move(policy));
}

void TokenVerifier::set_policy(TokenPolicy policy) {
  const std::scoped_lock lock(mutex_);
  policy_ = std::make_shared<const TokenPolicy>(std::move(policy));
}

Result<void> TokenVerifier::verify_token(std::string_view token, TokenScope scope,
                                         const StreamName& name, WallTime now) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const TokenPolicy> policy = policy_;
  lock.unlock();
  if (scope == TokenScope::publish ? policy->allows_anonymous_publish
                                   : policy->allows_anonymous_play) {
    return {};
  }
  if (token.empty()) {
    return make_error("stream {} needs a {} token", name.get_text(), get_scope_name(scope));
  }
  if (token.size() > max_token_size) {
    return make_error("the token has {} characters; the limit is {}", token.size(), max_token_size);
  }
  for (const Bytes& key : policy->keys) {
    if (std::optional<nlohmann::json> claims = read_signed_claims(token, key)) {
      return check_claims(std::move(*claims), scope, name, now);
    }
  }
  return make_error("the token's signature is invalid");
}

}  // namespace zephyr
