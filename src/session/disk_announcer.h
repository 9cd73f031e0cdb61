#pragma once

#include <map>

#include "session/entry_table.h"

namespace zephyr {

/// Sends a voting registrar's disk counter to the `DiskWitness` of every reachable node: in each
/// heartbeat interval to the other members, and to a bounded number of further nodes in rotation.
class DiskAnnouncer {
 public:
  /// An announcement replaces a node's record, so none is sent to a node while `is_record_needed`.
  DiskAnnouncer(SessionContext& context, const EntryTable& table,
                std::function<bool(NodeId)> is_record_needed)
      : context_(context), table_(table), is_record_needed_(std::move(is_record_needed)) {}

  /// Call it when a node becomes reachable, or its record is no longer needed.
  void handle_network_change();

  void advance_time(const CellSpec& cell, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return table_.get_voting_counter() > complete_counter_ ? next_batch_ : never;
  }

 private:
  /// Returns false if `node` is unreachable or has been sent the counter.
  bool try_send_counter(NodeId node, const CellSpec& cell, TimePoint now);

  SessionContext& context_;
  const EntryTable& table_;
  std::function<bool(NodeId)> is_record_needed_;
  /// By reachable node: the boot that was sent a counter, and that counter.
  std::map<NodeId, std::pair<BootId, uint64_t>> sent_counters_;
  size_t next_node_index_ = 0;
  /// Every reachable node has been sent this counter.
  uint64_t complete_counter_ = 0;
  TimePoint next_batch_ = immediately;
};

}  // namespace zephyr
