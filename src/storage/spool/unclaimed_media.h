#pragma once

#include "storage/spool/spooling_segmenter.h"

namespace zephyr::storage {

/// Spools the frames that publishers send before their claims are accepted. They never become
/// segments of a broadcast from here: the edge publishes them again after the acceptance.
class UnclaimedMedia {
 public:
  /// Recovers the unclaimed media of earlier boots. `boot_id` makes the segment ids unique.
  UnclaimedMedia(const StorageConfig& config, TimerQueue& timers, Spool& spool, BootId boot_id,
                 TimePoint now);

  void add_frame(const StreamName& name, const PublishFrame& frame, TimePoint now);
  /// Unless `is_accepted`, the frames become a recovered recording.
  void finish_publisher(PublisherId publisher, bool is_accepted, TimePoint now);

 private:
  const StorageConfig& config_;
  TimerQueue& timers_;
  Spool& spool_;
  const BootId boot_id_;
  std::map<PublisherId, SpoolingSegmenter> segmenters_;
};

}  // namespace zephyr::storage
