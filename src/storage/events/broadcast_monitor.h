#pragma once

#include "storage/events/event_replica.h"
#include "storage/events/recording_query.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// Finds the facts of one shard that no registrar reports: that a recording is complete, and that a
/// broadcast has ended while its registrars crashed or lost their disks. It seals the broadcasts
/// that their ingest nodes have not.
///
/// A recording's totals are final once each of its nodes has answered that it has nothing beyond
/// the catalog's entries. A seal proves only that the broadcast does not resume.
class BroadcastMonitor {
 public:
  BroadcastMonitor(StorageContext& context, EventReplica& replica, const StorageListener& listener,
                   TimePoint now);

 private:
  struct CheckedRecording {
    /// In `EventLog::Table::pending_recordings`.
    std::string key;
    event_pb::PendingRecording pending;
    StreamName name;
    uint64_t generation = 0;
    /// They may have further segments.
    HolderSet absent_nodes;

    [[nodiscard]] CatalogRange get_range() const {
      return {get_first_id(name.get_id(), generation), get_first_id(name.get_id(), generation + 1)};
    }
  };

  void scan_open_broadcasts(TimePoint now);
  void scan_recordings(TimePoint now);
  void check_open_broadcast(const event_pb::Event& opening, TimePoint now);
  void check_recording(const std::string& key, const event_pb::PendingRecording& pending,
                       TimePoint now);
  /// Completes `recording` unless a node is recording, or a silent ingest node is not lost yet.
  void handle_recording_state(CheckedRecording recording, const RecordingState& state,
                              TimePoint now);
  /// The next check of the recording `key` follows within `delay`.
  void limit_check_delay(const std::string& key, Duration delay, TimePoint now);
  /// Reads the entries of `recording`, seals it if necessary, and completes it.
  void seal_recording(const CheckedRecording& recording, TimePoint now);
  /// A recording has an event only if it has segments that no earlier event has counted, or if it
  /// has expired before its first event.
  void complete_recording(const CheckedRecording& recording, const CatalogRecord& record,
                          TimePoint now);

  StorageContext& context_;
  EventReplica& replica_;
  const StorageListener& listener_;
  /// The keys at which the next scan starts.
  std::string next_open_key_;
  std::string next_recording_key_;
  /// By name: since when the local registrar has had no session for the open broadcast.
  absl::btree_map<std::string, TimePoint> suspicion_times_;
  size_t active_read_count_ = 0;
};

}  // namespace zephyr::storage
