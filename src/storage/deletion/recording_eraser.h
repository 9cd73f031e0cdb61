#pragma once

#include "storage/recorder.h"
#include "storage/replayer.h"

namespace zephyr::storage {

/// Erases this node's media of deleted broadcasts: stored, spooled, journaled, recovered or cached.
class RecordingEraser {
 public:
  RecordingEraser(StorageContext& context, SegmentStore& store, Spool& spool, SpoolDisk& spool_disk,
                  const Recorder& recorder, Replayer& replayer, TimePoint now);

  /// Confirms once the disks have synced the erasure.
  void handle_request(const Caller& caller, const pb::EraseRecordings& request, TimePoint now);

 private:
  using RecoveredList = std::vector<SpoolDisk::RecoveredBroadcast>;

  /// Of the media of `name` at this node, up to `last_generation`; 0 without any.
  [[nodiscard]] uint64_t find_highest_generation(const StreamName& name, uint64_t last_generation,
                                                 const RecoveredList& recovered) const;
  void erase_media(const StreamName& name, const pb::EraseRecordings& request,
                   SpoolDisk::WriteCallback callback, TimePoint now);
  /// Deletes those of `recovered` whose deletion this node has missed, as in a restored backup.
  void review_recovered(RecoveredList recovered, TimePoint now);
  void schedule_review(TimePoint time);

  StorageContext& context_;
  SegmentStore& store_;
  Spool& spool_;
  SpoolDisk& spool_disk_;
  const Recorder& recorder_;
  Replayer& replayer_;
};

}  // namespace zephyr::storage
