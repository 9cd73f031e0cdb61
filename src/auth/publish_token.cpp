#include "auth/publish_token.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>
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

std::string encode_token_part(ByteSpan bytes) {
  return absl::WebSafeBase64Escape(std::string(to_string_view(bytes)));
}

/// Empty unless `text` is Base64url.
std::string decode_token_part(std::string_view text) {
  std::string bytes;
  return absl::WebSafeBase64Unescape(std::string(text), &bytes) ? bytes : "";
}

std::string encode_signed_part(std::string_view algorithm, const json& claims) {
  const json header{{"alg", algorithm}, {"typ", "JWT"}};
  return encode_token_part(to_byte_span(header.dump())) + "." +
         encode_token_part(to_byte_span(claims.dump()));
}

std::string compute_hs256_signature(ByteSpan key, std::string_view signed_part) {
  return encode_token_part(compute_hmac_sha256(key, to_byte_span(signed_part)));
}

std::string sign_claims(ByteSpan key, const json& claims) {
  const std::string signed_part = encode_signed_part("HS256", claims);
  return signed_part + "." + compute_hs256_signature(key, signed_part);
}

int64_t to_claim_time(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

constexpr const char* without_quorum_claim = "replay_without_quorum";

json make_claims(const TokenClaims& input) {
  json claims{{"sub", input.subject},
              {"scope", get_scope_name(input.scope)},
              {"exp", to_claim_time(input.expiry)}};
  if (input.issue_time) {
    claims["iat"] = to_claim_time(*input.issue_time);
  }
  if (input.user_id) {
    claims["uid"] = *input.user_id;
  }
  if (input.token_id) {
    claims["jti"] = *input.token_id;
  }
  if (input.replays_without_quorum) {
    claims[without_quorum_claim] = true;
  }
  if (!input.recording.is_recorded) {
    claims["record"] = false;
  }
  if (!input.recording.regions.empty()) {
    claims["record_regions"] = input.recording.regions;
  }
  return claims;
}

struct TokenSigner {
  /// Signs the grants that follow from the credential.
  const Bytes* grant_key = nullptr;
  bool signs_only_grants = false;
};

/// Checks the signature before any parsing. The header is ignored, since each key has one
/// algorithm.
std::optional<TokenSigner> find_signer(std::string_view token, const TokenPolicy& policy) {
  const size_t claims_end = token.rfind('.');
  if (token.size() > max_token_size || token.find('.') == claims_end) {
    return std::nullopt;
  }
  const std::string_view signed_part = token.substr(0, claims_end);
  const std::string_view signature = token.substr(claims_end + 1);
  const auto is_signed_with = [&](const Bytes& key) {
    return is_equal_secret(to_byte_span(compute_hs256_signature(key, signed_part)),
                           to_byte_span(signature));
  };
  if (const auto key = std::ranges::find_if(policy.keys, is_signed_with);
      key != policy.keys.end()) {
    return TokenSigner{&*key};
  }
  for (const PublicTokenKey& key : policy.public_keys) {
    if (std::ranges::any_of(key.grant_keys, is_signed_with)) {
      return TokenSigner{&key.grant_keys.front(), /*signs_only_grants=*/true};
    }
  }
  for (const PublicTokenKey& key : policy.public_keys) {
    if (key.key.verify_signature(to_byte_span(signed_part),
                                 to_byte_span(decode_token_part(signature)))) {
      return TokenSigner{&key.grant_keys.front()};
    }
  }
  return std::nullopt;
}

/// Not an object if `token` is malformed.
json read_unverified_claims(std::string_view token) {
  const size_t claims_start = token.find('.') + 1;
  if (token.size() > max_token_size || claims_start == 0) {
    return nullptr;
  }
  return json::parse(decode_token_part(token.substr(claims_start, token.rfind('.') - claims_start)),
                     nullptr, false);
}

/// An integer id is the same as its decimal text.
Result<TokenIdentity> read_identity_claims(const json& claims) {
  TokenIdentity identity;
  for (const auto& [claim_name, compute_key] :
       {std::pair{"uid", &compute_user_key}, {"jti", &compute_token_key}}) {
    const auto id = claims.find(claim_name);
    if (id == claims.end() || id->is_null()) {
      continue;
    }
    if (!id->is_string() && !id->is_number_integer()) {
      return make_error(R"(the token's "{}" claim must be a string or an integer)", claim_name);
    }
    identity.keys.push_back(compute_key(id->is_string() ? id->get<std::string>() : id->dump()));
  }
  // A time in milliseconds would escape every revocation of its user, so it counts as missing.
  if (const auto time = claims.find("iat");
      time != claims.end() && time->is_number() && *time > 0 && *time < max_claim_time_s) {
    identity.issue_time_s = static_cast<uint64_t>(time->get<double>());
  }
  return identity;
}

Result<RecordingClaims> parse_recording_claims(const json& claims) {
  RecordingClaims recording;
  if (const auto value = claims.find("record"); value != claims.end() && !value->is_null()) {
    if (!value->is_boolean()) {
      return make_error(R"(the token's "record" claim must be true or false)");
    }
    recording.is_recorded = *value;
  }
  if (const auto value = claims.find("record_regions");
      value != claims.end() && !value->is_null()) {
    if (!value->is_array() || value->empty() ||
        !std::all_of(value->begin(), value->end(), std::mem_fn(&json::is_string))) {
      return make_error(
          R"(the token's "record_regions" claim must be an array of one or more region names)");
    }
    value->get_to(recording.regions);
  }
  return recording;
}

/// Returns the claims if a key of the policy signed `token`, and it is not revoked.
Result<json> read_signed_claims(std::string_view token, TokenScope scope, const StreamName& name,
                                const TokenPolicy& policy, const TokenVerifier& verifier) {
  if (token.empty()) {
    return make_error("stream {} needs a {} token", name.get_text(), get_scope_name(scope));
  }
  if (token.size() > max_token_size) {
    return make_error("the token has {} characters; the limit is {}", token.size(), max_token_size);
  }
  const std::optional<TokenSigner> signer = find_signer(token, policy);
  if (!signer) {
    return make_error("the token's signature is invalid");
  }
  json claims = read_unverified_claims(token);
  if (!claims.is_object()) {
    return make_error("the token's claims are not a JSON object");
  }
  if (signer->signs_only_grants && claims["scope"] != get_grant_scope_name(TokenScope::play) &&
      claims["scope"] != get_grant_scope_name(TokenScope::replay)) {
    return make_error("the token's signature is valid only for a grant");
  }
  const Result<TokenIdentity> identity = read_identity_claims(claims);
  if (!identity) {
    return std::unexpected(identity.error());
  }
  if (const Result<void> result = verifier.check_revocation(*identity); !result) {
    return std::unexpected(result.error());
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

/// One play token can cover the streams of a feed, by a prefix of their names.
bool covers_stream(const json& subject, std::string_view scope_name, const StreamName& name) {
  if (!subject.is_string()) {
    return false;
  }
  const std::string_view text = subject.get_ref<const std::string&>();
  return scope_name == get_scope_name(TokenScope::play) && text.ends_with('*')
             ? name.get_text().starts_with(text.substr(0, text.size() - 1))
             : name.get_text() == text;
}

Result<void> check_claims(json& claims, std::string_view scope_name, const StreamName& name,
                          const TokenPolicy& policy, WallTime now) {
  if (!contains_scope(claims["scope"], scope_name) ||
      !covers_stream(claims["sub"], scope_name, name)) {
    return make_error("the token is not a {} token for stream {}", scope_name, name.get_text());
  }
  // Iterating a JSON string visits the string itself.
  const json& audience = claims["aud"];
  if (!audience.is_null() && std::count(audience.begin(), audience.end(), policy.audience) == 0) {
    return make_error(R"(the token's "aud" claim does not contain "{}" (auth.token_audience))",
                      policy.audience);
  }
  if (const auto recording = parse_recording_claims(claims);
      !recording && scope_name == get_scope_name(TokenScope::publish)) {
    return std::unexpected(recording.error());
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
  return create_token(key, {scope, name.get_text(), expiry});
}

std::string create_token(ByteSpan key, const TokenClaims& claims) {
  return sign_claims(key, make_claims(claims));
}

std::string create_token(const AsymmetricKey& private_key, const TokenClaims& claims) {
  const std::string signed_part =
      encode_signed_part(private_key.get_algorithm(), make_claims(claims));
  return signed_part + "." +
         encode_token_part(private_key.create_signature(to_byte_span(signed_part)));
}

PublicTokenKey::PublicTokenKey(AsymmetricKey public_key, std::span<const Bytes> cluster_secrets)
    : key(std::move(public_key)) {
  for (const Bytes& secret : cluster_secrets) {
    grant_keys.push_back(
        to_bytes(derive_key(secret, "zephyr grant key 1 " + key.compute_fingerprint())));
  }
}

TokenIdentity read_token_identity(std::string_view credential) {
  return read_identity_claims(read_unverified_claims(credential)).value_or(TokenIdentity{});
}

RecordingClaims read_recording_claims(std::string_view token) {
  // With anonymous publishers, nothing has refused invalid claims.
  return parse_recording_claims(read_unverified_claims(token))
      .value_or(RecordingClaims{.is_recorded = false});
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

Result<void> TokenVerifier::check_anonymous_client(std::string_view credential,
                                                   const TokenPolicy& policy) const {
  const Result<void> result = check_revocation(read_token_identity(credential));
  return !result && find_signer(credential, policy) ? result : Result<void>();
}

Result<void> TokenVerifier::check_revocation(const TokenIdentity& identity) const {
  // Read first, since the list can become complete during the lookup.
  const bool is_complete = revocations_ == nullptr || revocations_->is_complete();
  if (is_revoked(identity)) {
    return make_error("{}", revoked_token_message);
  }
  if (!is_complete && !identity.keys.empty()) {
    return std::unexpected(
        Error{"this edge has just started and is fetching the token revocations; retry, or connect "
              "to another edge",
              /*is_temporary=*/true});
  }
  return {};
}

Result<void> TokenVerifier::verify_token(std::string_view token, TokenScope scope,
                                         const StreamName& name, WallTime now) const {
  const auto policy = get_policy();
  if (policy->allows_anonymous(scope)) {
    return check_anonymous_client(token, *policy);
  }
  Result<json> claims = read_signed_claims(token, scope, name, *policy, *this);
  return claims ? check_claims(*claims, get_scope_name(scope), name, *policy, now)
                : std::unexpected(claims.error());
}

std::optional<std::string> TokenVerifier::find_viewer_id(std::string_view credential) const {
  const json claims = read_unverified_claims(credential);
  const auto id = claims.find("uid");
  const auto policy = get_policy();
  // The credential of an anonymous viewer has not been verified.
  if (id == claims.end() || !(id->is_string() || id->is_number_integer()) ||
      (policy->allows_anonymous_play && !find_signer(credential, *policy))) {
    return std::nullopt;
  }
  return id->is_string() ? id->get<std::string>() : id->dump();
}

bool TokenVerifier::has_only_expired(std::string_view token, TokenScope scope,
                                     const StreamName& name, WallTime now) const {
  const auto policy = get_policy();
  Result<json> claims = read_signed_claims(token, scope, name, *policy, *this);
  if (!claims || read_time_claim(*claims, "exp", now).value_or(1) > 0) {
    return false;
  }
  (*claims)["exp"] = max_claim_time_s - 1;
  return check_claims(*claims, get_scope_name(scope), name, *policy, now).has_value();
}

std::string TokenVerifier::create_grant(std::string_view credential, const StreamName& name,
                                        const Grant& grant, WallTime now) const {
  const auto policy = get_policy();
  const bool replays_without_quorum =
      grant.scope == TokenScope::replay && allows_replay_without_quorum(credential, name, now);
  const std::optional<TokenSigner> signer =
      policy->allows_anonymous(grant.scope) && !replays_without_quorum
          ? std::nullopt
          : find_signer(credential, *policy);
  json source = read_unverified_claims(credential);
  if (!signer || !source.is_object()) {
    return "";
  }
  // The caller may have admitted the client as anonymous, before a change of the policy.
  source["exp"] = max_claim_time_s - 1;
  if (!check_claims(source, get_scope_name(grant.scope), name, *policy, now) &&
      !check_claims(source, get_grant_scope_name(grant.scope), name, *policy, now)) {
    return "";
  }
  json claims = make_claims({.scope = grant.scope,
                             .subject = name.get_text(),
                             .expiry = grant.expiry,
                             .replays_without_quorum = replays_without_quorum});
  claims["scope"] = get_grant_scope_name(grant.scope);
  if (source.contains("uid") || source.contains("jti")) {
    claims["exp"] = to_claim_time(std::min(grant.expiry, now + max_revocable_grant_lifetime));
    for (const char* claim_name : {"uid", "jti", "iat"}) {
      if (source.contains(claim_name)) {
        claims[claim_name] = source.at(claim_name);
      }
    }
  }
  claims["gen"] = grant.generations.last;
  if (grant.generations.first > 0) {
    claims["first_gen"] = grant.generations.first;
  }
  return sign_claims(*signer->grant_key, claims);
}

bool TokenVerifier::allows_replay_without_quorum(std::string_view credential,
                                                 const StreamName& name, WallTime now) const {
  const auto policy = get_policy();
  Result<json> claims = read_signed_claims(credential, TokenScope::replay, name, *policy, *this);
  if (!claims || (*claims)[without_quorum_claim] != true) {
    return false;
  }
  const std::string grant_scope = get_grant_scope_name(TokenScope::replay);
  const std::string scope =
      (*claims)["scope"] == grant_scope ? grant_scope : get_scope_name(TokenScope::replay);
  return check_claims(*claims, scope, name, *policy, now).has_value();
}

std::optional<GenerationRange> TokenVerifier::find_grant_generations(std::string_view credential,
                                                                     TokenScope scope) const {
  const auto policy = get_policy();
  Result<json> claims = read_signed_claims(credential, scope, {}, *policy, *this);
  if (!claims || (*claims)["scope"] != get_grant_scope_name(scope) ||
      (policy->allows_anonymous(scope) && (*claims)[without_quorum_claim] != true)) {
    return std::nullopt;
  }
  return read_generations(*claims);
}

Result<void> TokenVerifier::verify_token_or_grant(
    std::string_view credential, TokenScope scope, const StreamName& name, WallTime now,
    std::optional<GenerationRange> generations) const {
  const auto policy = get_policy();
  if (policy->allows_anonymous(scope)) {
    return check_anonymous_client(credential, *policy);
  }
  Result<json> claims = read_signed_claims(credential, scope, name, *policy, *this);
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
