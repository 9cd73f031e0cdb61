#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "session/entry_key.h"
#include "topology/cell_map.h"

namespace zephyr {

/// Tracks the sessions that are not ended and have no holder at this registrar. One registrar
/// cannot tell a dead edge from its own partition, so ending a session takes a quorum's reports.
class OrphanTracker {
 public:
  explicit OrphanTracker(Duration timeout) : timeout_(timeout) {}

  /// Starts the stream's timeout at `start_time`, or starts it again.
  void add_orphan(EntryKey key, TimePoint start_time);
  /// Starts every timeout again, and forgets the reports so far.
  void restart_timeouts(TimePoint now);
  /// Returns false if `key` was no orphan.
  bool remove_orphan(EntryKey key) { return orphans_.erase(key) > 0; }
  [[nodiscard]] bool is_empty() const { return orphans_.empty(); }

  /// The current orphans may have been accepted, although no registrar remembers their reports.
  void mark_reports_lost();
  /// Returns whether `key` has that mark, and clears it.
  bool take_lost_report(EntryKey key);

  /// Records that the timeout has passed at `reporter`. Returns the number of members that have
  /// reported the stream, or 0 unless the timeout has also passed locally.
  size_t record_report(EntryKey key, NodeId reporter, TimePoint now);

  /// Examines the next part of the table, if due, and returns the streams past their timeout.
  std::vector<EntryKey> collect_expired_orphans(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return orphans_.empty() ? never : next_scan_; }

 private:
  struct Orphan {
    TimePoint deadline;
    absl::InlinedVector<NodeId, max_cell_size> reporters;
    bool has_lost_report = false;
  };

  /// Applies the last `restart_timeouts` to `orphan`.
  bool has_expired(Orphan& orphan, TimePoint now) const;

  Duration timeout_;
  TimePoint earliest_deadline_ = TimePoint::min();
  absl::btree_map<EntryKey, Orphan> orphans_;
  EntryKey scan_position_;
  TimePoint next_scan_;
};

}  // namespace zephyr
