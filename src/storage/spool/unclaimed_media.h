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
  /// Discards the frames, or makes them a recovered recording of `recovered_epoch`. Its generation
  /// is 0 unless the broadcast has events, whose generation a deletion can name.
  void finish_publisher(PublisherId publisher, const std::optional<Epoch>& recovered_epoch,
                        TimePoint now);

 private:
  struct Publisher {
    StreamName name;
    /// They share their payloads with the frames that the worker holds.
    std::vector<PublishFrame> frames;
    std::optional<SpoolingSegmenter> segmenter;
  };

  /// No frame is admitted or proven, so the segmenter has no sinks.
  void create_segmenter(Publisher& publisher, const Epoch& epoch);

  const StorageConfig& config_;
  TimerQueue& timers_;
  Spool& spool_;
  const BootId boot_id_;
  std::map<PublisherId, Publisher> publishers_;
};

}  // namespace zephyr::storage
