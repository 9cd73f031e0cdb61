#pragma once

#include "storage/events/event_replica.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// Finds the facts of one shard that no registrar reports: that a recording is complete, and that a
/// broadcast has ended while its registrars crashed or lost their disks.
class BroadcastMonitor {
 public:
  BroadcastMonitor(StorageContext& context, EventReplica& replica, const StorageListener& listener,
                   TimePoint now);

 private:
  void scan_log(TimePoint now);
  void check_open_broadcast(const event_pb::Event& opening, TimePoint now);
  void check_recording(const std::string& key, const event_pb::PendingRecording& pending,
                       TimePoint now);
  /// `fact` is the end of the broadcast. A recording without segments has no event.
  void complete_recording(const std::string& key, event_pb::Event fact, const CatalogRecord& record,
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
