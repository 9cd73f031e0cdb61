#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <span>

#include "auth/publish_token.h"

namespace zephyr {

/// Destroying the last copy ends the watch.
using RevocationWatch = std::shared_ptr<void>;

/// Ends one worker's viewers and publishers when their credentials are revoked.
class RevocationMonitor {
 public:
  /// `verifier` may be null. It outlives this object, which outlives its watches.
  explicit RevocationMonitor(const TokenVerifier* verifier) : verifier_(verifier) {}

  /// Call it in the event loop iteration that has verified `credential`. `close_client` is called
  /// at most once, and may destroy any watch. A credential without ids costs no memory.
  [[nodiscard]] RevocationWatch watch_credential(std::string_view credential,
                                                 std::function<void()> close_client);

  /// The verifier has new revocations of `keys`. Returns the number of closed clients.
  size_t handle_revocations(std::span<const RevocationKey> keys);

 private:
  struct Watch {
    TokenIdentity identity;
    std::function<void()> close_client;
  };

  /// Returns an empty function if the watch has ended.
  std::function<void()> remove_watch(uint64_t id);

  const TokenVerifier* verifier_;
  absl::flat_hash_map<uint64_t, Watch> watches_;
  absl::btree_set<std::pair<RevocationKey, uint64_t>> ids_by_key_;
  uint64_t next_id_ = 0;
};

}  // namespace zephyr
