#pragma once

#include "storage/events/event_table.h"

namespace zephyr::storage {

/// Copies the events of an added region's names from the shards that they hashed to. The region's
/// members log no fact before that, so each of the two logs has a name's events in order from the
/// first, and a reader that discards repeated ids may interleave them in any way.
class EventImport {
 public:
  /// `handle_completion` runs when `is_complete` becomes true.
  EventImport(StorageContext& context, const EventTable& table,
              std::function<void(TimePoint)> handle_completion);

  /// Starts the reads that are missing, unless the log has been imported by another member or boot.
  /// Call it periodically once the log has caught up. `has_facts`: the cell accepts sessions.
  void advance_import(bool has_facts, TimePoint now);
  /// True at once for a region that has founded the deployment.
  [[nodiscard]] bool is_complete() const;

 private:
  enum class SourceState : uint8_t { idle, reading, complete };

  struct Source {
    SourceState state = SourceState::idle;
    event_pb::Position position;
  };
  /// A former shard's region, and one of its members.
  using SourceKey = std::pair<std::string, NodeId>;

  /// Starts reading the idle members of each former shard, until a read quorum is complete.
  void read_former_shards(TimePoint now);
  void request_page(const SourceKey& key, TimePoint now);
  /// With `sets_flag`, records the completion in the log. Otherwise reads it from there.
  void update_completion(bool sets_flag, TimePoint now);
  [[nodiscard]] const CellSpec* find_cell(std::string_view region) const;

  StorageContext& context_;
  const EventTable& table_;
  std::function<void(TimePoint)> handle_completion_;
  /// The other fields are of this run of the log.
  uint64_t run_id_ = table_.get_run_id();
  bool is_complete_ = false;
  std::map<SourceKey, Source> sources_;
};

/// Reads the events after the number `sequence` whose streams start with `prefix`. A page that is
/// not the last can be empty.
event_pb::Page read_moved_events(EventLog& log, uint64_t sequence, const std::string& prefix);

}  // namespace zephyr::storage
