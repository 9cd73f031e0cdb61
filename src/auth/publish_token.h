#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "auth/asymmetric_key.h"
#include "auth/revocation_list.h"
#include "base/error.h"
#include "base/stream_name.h"
#include "base/time.h"

/// Access tokens are JSON Web Tokens, so an application backend can issue them with any JWT
/// library. docs/guides/tokens.md lists their claims.
namespace zephyr {

enum class TokenScope : uint8_t { publish, play, replay };

/// The name under which `zephyr init` writes the signing key.
inline constexpr std::string_view token_key_file_name = "token.key";

/// The default signing key. It does not reveal the cluster secret.
Bytes derive_token_key(ByteSpan cluster_secret);

/// The default signing key for the cluster secret in `directory`. Throws if that is unreadable.
Bytes read_token_key(const std::filesystem::path& directory);

std::string create_token(ByteSpan key, TokenScope scope, const StreamName& name, WallTime expiry);

/// What a publish token says about the recording of its broadcasts.
struct RecordingClaims {
  bool is_recorded = true;
  /// If not empty, only these regions store the recording.
  std::vector<std::string> regions;
};

struct TokenClaims {
  TokenScope scope = TokenScope::publish;
  /// A stream name; for `TokenScope::play` also a prefix of names that is followed by `*`.
  std::string subject;
  WallTime expiry;
  std::optional<WallTime> issue_time;
  std::optional<std::string> user_id;
  std::optional<std::string> token_id;
  RecordingClaims recording;
  /// See `TokenVerifier::allows_replay_without_quorum`.
  bool replays_without_quorum = false;
};

std::string create_token(ByteSpan key, const TokenClaims& claims);
std::string create_token(const AsymmetricKey& private_key, const TokenClaims& claims);

/// Verifies tokens that no relay can issue.
struct PublicTokenKey {
  /// `cluster_secrets` is not empty.
  PublicTokenKey(AsymmetricKey public_key, std::span<const Bytes> cluster_secrets);

  AsymmetricKey key;
  /// The first one signs the grants for the tokens of `key`. None is valid for a token.
  std::vector<Bytes> grant_keys;
};

/// No grant that can be revoked outlives its token by more, unless an edge renews it.
inline constexpr Duration max_revocable_grant_lifetime = 7 * 24h;

/// Does not verify `credential`, a token or a grant. Without ids, the result has no keys.
TokenIdentity read_token_identity(std::string_view credential);

/// Does not verify `token`, because these claims only restrict.
RecordingClaims read_recording_claims(std::string_view token);

struct TokenPolicy {
  /// A token signed with any of these is valid, which allows rotation.
  std::vector<Bytes> keys;
  std::vector<PublicTokenKey> public_keys;
  bool allows_anonymous_publish = false;
  bool allows_anonymous_play = true;
  bool allows_anonymous_replay = false;
  /// The `aud` claim of a token, if it has one, must contain this.
  std::string audience = "zephyr";

  [[nodiscard]] bool allows_anonymous(TokenScope scope) const;
};

/// The broadcasts from generation `first` to `last`, inclusive.
struct GenerationRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;

  [[nodiscard]] bool contains(uint64_t generation) const {
    return first <= generation && generation <= last;
  }
};

/// A credential that an edge issues to an authorized client, so that the client can continue at any
/// edge after its token has expired. A grant is never valid as a token.
struct Grant {
  TokenScope scope = TokenScope::replay;
  WallTime expiry;
  GenerationRange generations;
};

inline constexpr std::string_view revoked_token_message = "the token has been revoked";

/// Thread-safe.
class TokenVerifier {
 public:
  explicit TokenVerifier(TokenPolicy policy);

  void set_policy(TokenPolicy policy);
  /// Call it before other threads use this object. `revocations` outlives their use.
  void set_revocations(const RevocationList& revocations) { revocations_ = &revocations; }
  [[nodiscard]] bool is_revoked(const TokenIdentity& identity) const {
    return revocations_ != nullptr && revocations_->is_revoked(identity);
  }

  /// The error is temporary if the node cannot tell yet.
  [[nodiscard]] Result<void> check_revocation(const TokenIdentity& identity) const;
  [[nodiscard]] bool allows_anonymous(TokenScope scope) const {
    return get_policy()->allows_anonymous(scope);
  }

  /// `token` is empty if the client gave none. The error never contains the token.
  [[nodiscard]] Result<void> verify_token(std::string_view token, TokenScope scope,
                                          const StreamName& name, WallTime now) const;

  /// The `uid` claim of `credential`, with which a live viewer has been admitted, if it is signed.
  [[nodiscard]] std::optional<std::string> find_viewer_id(std::string_view credential) const;

  /// True if `verify_token` refuses `token` only because it has expired.
  [[nodiscard]] bool has_only_expired(std::string_view token, TokenScope scope,
                                      const StreamName& name, WallTime now) const;

  /// `credential` is a token or a grant that was unexpired at the admission. The grant has the
  /// same ids and depends on the same key, so whatever revokes one revokes both. Returns an empty
  /// string if none is needed.
  [[nodiscard]] std::string create_grant(std::string_view credential, const StreamName& name,
                                         const Grant& grant, WallTime now) const;

  /// Accepts what `verify_token` accepts, and a grant that covers `generations`, if those are set.
  [[nodiscard]] Result<void> verify_token_or_grant(
      std::string_view credential, TokenScope scope, const StreamName& name, WallTime now,
      std::optional<GenerationRange> generations = std::nullopt) const;

  /// True for a valid replay token, or its grant, with the claim `replay_without_quorum`. Its
  /// holder may get a partial replay from an edge that cannot know of a deletion.
  [[nodiscard]] bool allows_replay_without_quorum(std::string_view credential,
                                                  const StreamName& name, WallTime now) const;

  /// Returns `Grant::generations` if `credential`, which the caller has verified, is a grant.
  [[nodiscard]] std::optional<GenerationRange> find_grant_generations(std::string_view credential,
                                                                      TokenScope scope) const;

 private:
  [[nodiscard]] std::shared_ptr<const TokenPolicy> get_policy() const;
  /// A client may be anonymous, but one that presents a revoked credential is refused.
  [[nodiscard]] Result<void> check_anonymous_client(std::string_view credential,
                                                    const TokenPolicy& policy) const;

  mutable std::mutex mutex_;
  std::shared_ptr<const TokenPolicy> policy_;
  const RevocationList* revocations_ = nullptr;
};

}  // namespace zephyr
