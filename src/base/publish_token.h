#pragma once

#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/stream_name.h"
#include "base/time.h"

/// Access tokens are HS256 JSON Web Tokens with the claims `sub` (the stream name), `scope` and
/// `exp`, so an application backend can issue them with any JWT library.
namespace zephyr {

enum class TokenScope : uint8_t { publish, play };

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
};

/// Thread-safe.
class TokenVerifier {
 public:
  explicit TokenVerifier(TokenPolicy policy);

  void set_policy(TokenPolicy policy);

  /// `token` is empty if the client gave none. The error never contains the token.
  [[nodiscard]] Result<void> verify_token(std::string_view token, TokenScope scope,
                                          const StreamName& name, WallTime now) const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const TokenPolicy> policy_;
};

}  // namespace zephyr
