#include "auth/publish_token.h"

#include <absl/strings/str_split.h>

#include <jwt/jwt.hpp>
#include <optional>

#include "auth/secret_file.h"
#include "base/digest.h"

namespace zephyr {
namespace {

using nlohmann::json;

constexpr size_t max_token_size = 2048;
/// The year 5138 in seconds, and 1973 in milliseconds.
constexpr double max_claim_time_s = 1e11;
/// Issuers set `nbf` to their current time, and their clock may be ahead of the relay's.
constexpr double not_before_leeway_s = 2;

std::string get_scope_name(TokenScope scope) {
  return std::array{"publish", "play", "replay"}[std::to_underlying(scope)];
}

std::string get_grant_scope_name(TokenScope scope) {
  return get_scope_name(scope) + "-grant";
}

std::string sign_claims(ByteSpan key, const json& claims) {
  jwt::jwt_object token{jwt::params::algorithm("HS256"), jwt::params::secret(to_string_view(key))};
  for (const auto& [claim_name, value] : claims.items()) {
    token.add_claim(claim_name, json(value));
  }
  return token.signature();
}

json make_claims(std::string scope_name, const StreamName& name, WallTime expiry) {
  return {{"sub", name.get_text()},
          {"scope", std::move(scope_name)},
          {"exp", std::chrono::floor<std::chrono::seconds>(expiry.time_since_epoch()).count()}};
}

/// Returns null if no key signed `token`. The signature is checked here, before any parsing,
/// because cpp-jwt's decoder compares it in variable time and reads the system clock.
const Bytes* find_signing_key(std::string_view token, const TokenPolicy& policy) {
  const size_t claims_end = token.rfind('.');
  if (token.find('.') == claims_end) {
    return nullptr;
  }
  for (const Bytes& key : policy.keys) {
    const Digest digest = compute_hmac_sha256(key, to_byte_span(token.substr(0, claims_end)));
    std::string signature =
        jwt::base64_encode(reinterpret_cast<const char*>(digest.data()), digest.size());
    signature.resize(jwt::base64_uri_encode(signature.data(), signature.size()));
    if (is_equal_secret(to_byte_span(signature), to_byte_span(token.substr(claims_end + 1)))) {
      return &key;
    }
  }
  return nullptr;
}

/// Returns the claims if a key of `policy` signed `token`.
Result<json> read_signed_claims(std::string_view token, TokenScope scope, const StreamName& name,
                                const TokenPolicy& policy) {
  if (token.empty()) {
    return make_error("stream {} needs a {} token", name.get_text(), get_scope_name(scope));
  }
  if (token.size() > max_token_size) {
    return make_error("the token has {} characters; the limit is {}", token.size(), max_token_size);
  }
  if (find_signing_key(token, policy) == nullptr) {
    return make_error("the token's signature is invalid");
  }
  const size_t claims_start = token.find('.') + 1;
  json claims = json::parse(
      jwt::base64_uri_decode(token.data() + claims_start, token.rfind('.') - claims_start), nullptr,
      false);
  if (!claims.is_object()) {
    return make_error("the token's claims are not a JSON object");
  }
  return claims;
}

/// Returns the seconds from `now` to the time in the claim `claim_name`.
Result<double> read_time_claim(json& claims, const char* claim_name, WallTime now) {
  const json& value = claims[claim_name];
  if (!value.is_number()) {
    return make_error(R"(the token's "{}" claim is {}; expected a number of seconds since 1970)",
                      claim_name,
                      value.is_null() ? "missing" : fmt::format("a JSON {}", value.type_name()));
  }
  if (value.get<double>() >= max_claim_time_s) {
    return make_error(
        R"(the token's "{}" claim is {}; expected seconds since 1970, not milliseconds)",
        claim_name, value.dump());
  }
  return value.get<double>() - std::chrono::duration<double>(now.time_since_epoch()).count();
}

Result<void> check_validity_period(json& claims, WallTime now) {
  const Result<double> remaining_s = read_time_claim(claims, "exp", now);
  const Result<double> delay_s = claims["nbf"].is_null() ? 0 : read_time_claim(claims, "nbf", now);
  if (!remaining_s || !delay_s) {
    return std::unexpected(remaining_s ? delay_s.error() : remaining_s.error());
  }
  if (*delay_s > not_before_leeway_s) {
    return make_error(R"(the token is not valid yet: its "nbf" claim is {:.0f} s in the future)",
                      *delay_s);
  }
  if (*remaining_s <= 0) {
    return make_error("the token expired {:.0f} s ago", std::abs(*remaining_s));
  }
  return {};
}

/// The `scope` claim is a list separated by spaces (RFC 8693, section 4.2).
bool contains_scope(const json& claim, std::string_view scope_name) {
  if (!claim.is_string()) {
    return false;
  }
  const std::vector<std::string> names = absl::StrSplit(claim.get<std::string>(), ' ');
  return std::ranges::count(names, scope_name) > 0;
}

Result<void> check_claims(json& claims, std::string_view scope_name, const StreamName& name,
                          const TokenPolicy& policy, WallTime now) {
  if (!contains_scope(claims["scope"], scope_name) || claims["sub"] != name.get_text()) {
    return make_error("the token is not a {} token for stream {}", scope_name, name.get_text());
  }
  // Iterating a JSON string visits the string itself.
  const json& audience = claims["aud"];
  if (!audience.is_null() && std::count(audience.begin(), audience.end(), policy.audience) == 0) {
    return make_error(R"(the token's "aud" claim does not contain "{}" (auth.token_audience))",
                      policy.audience);
  }
  return check_validity_period(claims, now);
}

/// A grant without `first_gen` starts at the first broadcast.
std::optional<GenerationRange> read_generations(json& claims) {
  const json first = claims.value("first_gen", json(0U));
  if (!first.is_number_unsigned() || !claims["gen"].is_number_unsigned()) {
    return std::nullopt;
  }
  return GenerationRange{first.get<uint64_t>(), claims["gen"].get<uint64_t>()};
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
  return sign_claims(key, make_claims(get_scope_name(scope), name, expiry));
}

bool TokenPolicy::allows_anonymous(TokenScope scope) const {
  return std::array{allows_anonymous_publish, allows_anonymous_play,
                    allows_anonymous_replay}[std::to_underlying(scope)];
}

TokenVerifier::TokenVerifier(TokenPolicy policy) {
  set_policy(std::move(policy));
}

void TokenVerifier::set_policy(TokenPolicy policy) {
  const std::scoped_lock lock(mutex_);
  policy_ = std::make_shared<const TokenPolicy>(std::move(policy));
}

std::shared_ptr<const TokenPolicy> TokenVerifier::get_policy() const {
  const std::scoped_lock lock(mutex_);
  return policy_;
}

Result<void> TokenVerifier::verify_token(std::string_view token, TokenScope scope,
                                         const StreamName& name, WallTime now) const {
  const auto policy = get_policy();
  if (policy->allows_anonymous(scope)) {
    return {};
  }
  Result<json> claims = read_signed_claims(token, scope, name, *policy);
  return claims ? check_claims(*claims, get_scope_name(scope), name, *policy, now)
                : std::unexpected(claims.error());
}

bool TokenVerifier::has_only_expired(std::string_view token, TokenScope scope,
                                     const StreamName& name, WallTime now) const {
  const auto policy = get_policy();
  Result<json> claims = read_signed_claims(token, scope, name, *policy);
  if (!claims || read_time_claim(*claims, "exp", now).value_or(1) > 0) {
    return false;
  }
  (*claims)["exp"] = max_claim_time_s - 1;
  return check_claims(*claims, get_scope_name(scope), name, *policy, now).has_value();
}

std::string TokenVerifier::create_grant(std::string_view credential, const StreamName& name,
                                        const Grant& grant) const {
  const auto policy = get_policy();
  const Bytes* key =
      policy->allows_anonymous(grant.scope) ? nullptr : find_signing_key(credential, *policy);
  if (key == nullptr) {
    return "";
  }
  json claims = make_claims(get_grant_scope_name(grant.scope), name, grant.expiry);
  claims["gen"] = grant.generations.last;
  if (grant.generations.first > 0) {
    claims["first_gen"] = grant.generations.first;
  }
  return sign_claims(*key, claims);
}

std::optional<GenerationRange> TokenVerifier::find_grant_generations(std::string_view credential,
                                                                     TokenScope scope) const {
  const auto policy = get_policy();
  Result<json> claims = read_signed_claims(credential, scope, {}, *policy);
  if (policy->allows_anonymous(scope) || !claims ||
      (*claims)["scope"] != get_grant_scope_name(scope)) {
    return std::nullopt;
  }
  return read_generations(*claims);
}

Result<void> TokenVerifier::verify_token_or_grant(
    std::string_view credential, TokenScope scope, const StreamName& name, WallTime now,
    std::optional<GenerationRange> generations) const {
  const auto policy = get_policy();
  if (policy->allows_anonymous(scope)) {
    return {};
  }
  Result<json> claims = read_signed_claims(credential, scope, name, *policy);
  if (!claims) {
    return std::unexpected(claims.error());
  }
  if ((*claims)["scope"] != get_grant_scope_name(scope)) {
    return check_claims(*claims, get_scope_name(scope), name, *policy, now);
  }
  const std::optional<GenerationRange> covered = read_generations(*claims);
  if (!covered) {
    return make_error("the grant names no generation of stream {}", name.get_text());
  }
  if (generations &&
      !(covered->contains(generations->first) && covered->contains(generations->last))) {
    return make_error(
        "the grant does not cover generation {} of stream {}",
        covered->contains(generations->first) ? generations->last : generations->first,
        name.get_text());
  }
  return check_claims(*claims, get_grant_scope_name(scope), name, *policy, now);
}

}  // namespace zephyr
