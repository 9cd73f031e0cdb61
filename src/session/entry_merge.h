#pragma once

#include <deque>

#include "session/entry_table.h"
#include "session/recovery.h"

namespace zephyr {

/// Fetches the entries of a quorum of the previous cell after a step for which `needs_entry_merge`
/// holds. The member votes meanwhile, since its quorums intersect the earlier ones, but no other
/// member may recover from it. After a replacement, the same transfer runs without that limit.
class EntryMerge {
 public:
  EntryMerge(SessionContext& context, const EntryTable& table, const CellSpec& cell,
             const CellSpec& previous_cell, TimePoint now)
      : table_(table),
        source_count_(get_quorum_size(previous_cell) - 1),
        transfer_(Recovery::create_merge(context, cell, previous_cell, now)) {}

  /// As `Recovery::accept_reply`. The caller passes each merged entry to `await_sync`.
  bool accept_reply(NodeId source, const session_proto::StateReply& reply, TimePoint now) {
    return transfer_.accept_reply(source, reply, now);
  }
  void await_sync(EntryKey key) {
    if (!table_.is_synced(key)) {
      unsynced_keys_.push_back(key);
    }
  }

  /// Enough recovered members have sent their entries to be a previous quorum with this one.
  [[nodiscard]] bool has_quorum() const {
    return std::cmp_greater_equal(
        std::ranges::count_if(transfer_.get_peers(), &Recovery::Peer::has_sent_recovered_state),
        source_count_);
  }
  /// Returns true once every entry is on the disk, from a quorum or else from all other members.
  bool try_finish(TimePoint now) {
    transfer_.advance_time(now);
    for (size_t count = 0; count < max_step_key_count && !unsynced_keys_.empty() &&
                           table_.is_synced(unsynced_keys_.front());
         ++count) {
      unsynced_keys_.pop_front();
    }
    return is_transferred() && unsynced_keys_.empty();
  }
  [[nodiscard]] TimePoint get_next_wakeup() const {
    const bool can_advance =
        unsynced_keys_.empty() ? is_transferred() : table_.is_synced(unsynced_keys_.front());
    return can_advance ? immediately : transfer_.get_next_wakeup();
  }

 private:
  static constexpr size_t max_step_key_count = 8192;

  [[nodiscard]] bool is_transferred() const { return has_quorum() || transfer_.is_complete(); }

  const EntryTable& table_;
  size_t source_count_;
  Recovery transfer_;
  std::deque<EntryKey> unsynced_keys_;
};

}  // namespace zephyr
