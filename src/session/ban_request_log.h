#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/time.h"
#include "session/entry_key.h"

namespace zephyr {

/// The recent requests to set or lift bans, from which an edge learns whether its own request has
/// been overtaken.
class BanRequestLog {
 public:
  /// `retention` exceeds the lifetime of a request at its edge.
  explicit BanRequestLog(Duration retention) : retention_(retention) {}

  /// `end_time_s` is that of `Ban`. Returns the time of the last request of `key` that asked for
  /// another end, or `TimePoint::min()`.
  TimePoint add_request(EntryKey key, uint64_t end_time_s, TimePoint now);

 private:
  /// An entry and the requested end of its ban.
  using Request = std::pair<EntryKey, uint64_t>;

  Duration retention_;
  absl::btree_map<Request, TimePoint> last_times_;
  /// In order of time.
  std::deque<std::pair<Request, TimePoint>> history_;
};

}  // namespace zephyr
