#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <optional>
#include <shared_mutex>
#include <string_view>

#include "base/revocation_key.h"

namespace zephyr {

RevocationKey compute_user_key(std::string_view user_id);
RevocationKey compute_token_key(std::string_view token_id);

/// What a token or a grant can be revoked by.
struct TokenIdentity {
  /// Of its `uid` and `jti` claims.
  absl::InlinedVector<RevocationKey, 2> keys;
  /// Its `iat` claim; 0 if it has none.
  uint64_t issue_time_s = 0;
};

/// Times are seconds since 1970.
struct Revocation {
  static constexpr uint64_t no_time_limit = UINT64_MAX;

  RevocationKey key{};
  /// Later tokens stay valid.
  uint64_t issued_before_s = no_time_limit;
  /// From this time on, no revoked token or grant is valid in any case.
  uint64_t expiry_s = no_time_limit;
  /// The boot of the node that took the request, and the position among that boot's requests.
  uint64_t origin = 0;
  uint64_t sequence = 0;

  auto operator<=>(const Revocation&) const = default;
};

/// The revocations that a node knows. Thread-safe.
class RevocationList {
 public:
  void add_revocation(const Revocation& revocation);
  void remove_revocation(const Revocation& revocation);

  /// The list of a node that has just booted may lack revocations.
  void set_complete(bool is_complete) { is_complete_ = is_complete; }
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  [[nodiscard]] bool is_revoked(const TokenIdentity& identity) const;
  /// Returns one that revokes every token that `revocation` does, for at least as long.
  [[nodiscard]] std::optional<Revocation> find_covering_revocation(
      const Revocation& revocation) const;
  [[nodiscard]] size_t get_size() const;

 private:
  mutable std::shared_mutex mutex_;
  absl::btree_set<Revocation> revocations_;
  std::atomic<bool> is_complete_ = true;
};

}  // namespace zephyr
