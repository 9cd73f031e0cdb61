#pragma once

#include <deque>
#include <map>

#include "session/entry_table.h"

namespace zephyr {

/// Sends a member that returns to the network the entries of the sessions that were released or
/// ended in its absence. An edge repeats a release only for `release_timeout`.
class ReleaseLog {
 public:
  ReleaseLog(SessionContext& context, EntryTable& table) : context_(context), table_(table) {}

  /// Beyond `max_request_count` releases, the oldest is left to the orphan timeout.
  void add_release(EntryKey key, TimePoint now);
  void update_peers(const CellSpec& cell, TimePoint now);

  /// Sends one batch to each returned member, if due.
  void send_missed_entries(const CellSpec& cell, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return next_batch_; }

 private:
  struct Release {
    EntryKey key;
    TimePoint time;
  };

  /// The releases that a member may have missed.
  struct MissedRange {
    uint64_t next_index = 0;
    /// Empty while the member is absent.
    std::optional<uint64_t> end_index;
  };

  SessionContext& context_;
  EntryTable& table_;
  std::deque<Release> releases_;
  /// The index of `releases_.front()`.
  uint64_t first_index_ = 0;
  std::map<NodeId, MissedRange> missed_ranges_;
  TimePoint next_batch_ = never;
};

}  // namespace zephyr
