#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <optional>

#include "base/time.h"
#include "edge/client_key.h"

namespace zephyr {

/// Orders the replay requests of all workers of an edge while clients that do not read are being
/// closed. Each of those holds memory for seconds, so a first-in, first-out queue would put all of
/// them ahead of a real client. Thread-safe.
class ReplayRanking {
 public:
  /// The greater rank is served first.
  struct Rank {
    bool is_reader = false;
    bool has_address_without_stall = false;
    /// Readers take turns; of the others, the newest is first.
    Duration order{};

    auto operator<=>(const Rank&) const = default;
  };

  /// A request that waits for memory.
  struct BlockedRequest {
    Rank rank;
    size_t size_bytes = 0;
  };

  void record_stall(ClientKey address, TimePoint now);
  [[nodiscard]] bool is_active(TimePoint now) const;
  [[nodiscard]] Rank compute_rank(bool is_reader, ClientKey address, TimePoint wait_time) const;

  /// Replaces the highest-ranked blocked request of `queue`.
  void set_blocked_request(const void* queue, const std::optional<BlockedRequest>& request);
  /// Returns the highest-ranked one among the queues other than `queue`.
  [[nodiscard]] std::optional<BlockedRequest> find_blocked_request(const void* queue) const;

 private:
  mutable std::mutex mutex_;
  TimePoint end_time_ = TimePoint::min();
  absl::flat_hash_set<ClientKey> stalled_addresses_;
  absl::flat_hash_map<const void*, BlockedRequest> blocked_requests_;
};

}  // namespace zephyr
