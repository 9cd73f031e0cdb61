#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/stream_name.h"
#include "base/time.h"

/// Access tokens are HS256 JSON Web Tokens with the claims `sub` (the stream name), `scope` and
/// `exp`, and optionally `nbf` and `aud`, so an application backend can issue them with any JWT
/// library.
namespace zephyr {

enum class TokenScope : uint8_t { publish, play, replay };

/// The name under which `zephyr init` writes the signing key.
inline constexpr std::string_view token_key_file_name = "token.key";

/// The default signing key. It does not reveal the cluster secret.
Bytes derive_token_key(ByteSpan cluster_secret);

/// The default signing key for the cluster secret in `directory`. Throws if that is unreadable.
Bytes read_token_key(const std::filesystem::path& directory);

std::string create_token(ByteSpan key, TokenScope scope, const StreamName& name, WallTime expiry);

struct TokenPolicy {
  /// A token signed with any of these is valid, which allows rotation.
  std::vector<Bytes> keys;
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

/// Thread-safe.
class TokenVerifier {
 public:
  explicit TokenVerifier(TokenPolicy policy);

  void set_policy(TokenPolicy policy);

  /// `token` is empty if the client gave none. The error never contains the token.
  [[nodiscard]] Result<void> verify_token(std::string_view token, TokenScope scope,
                                          const StreamName& name, WallTime now) const;

  /// True if `verify_token` refuses `token` only because it has expired.
  [[nodiscard]] bool has_only_expired(std::string_view token, TokenScope scope,
                                      const StreamName& name, WallTime now) const;

  /// `credential` is a token or a grant that the caller has verified. The grant is signed with the
  /// same key, so removing that key revokes both. Returns an empty string if none is needed.
  [[nodiscard]] std::string create_grant(std::string_view credential, const StreamName& name,
                                         const Grant& grant) const;

  /// Accepts what `verify_token` accepts, and a grant that covers `generations`, if those are set.
  [[nodiscard]] Result<void> verify_token_or_grant(
      std::string_view credential, TokenScope scope, const StreamName& name, WallTime now,
      std::optional<GenerationRange> generations = std::nullopt) const;

  /// Returns `Grant::generations` if `credential`, which the caller has verified, is a grant.
  [[nodiscard]] std::optional<GenerationRange> find_grant_generations(std::string_view credential,
                                                                      TokenScope scope) const;

 private:
  [[nodiscard]] std::shared_ptr<const TokenPolicy> get_policy() const;

  mutable std::mutex mutex_;
  std::shared_ptr<const TokenPolicy> policy_;
};

}  // namespace zephyr
