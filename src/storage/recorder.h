#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/replicator.h"
#include "storage/segmenter.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// Turns the frames and uploads of this node's publishers into acknowledged segments. `Storage`
/// documents the functions.
class Recorder {
 public:
  Recorder(StorageContext& context, Replicator& replicator, StorageListener& listener)
      : context_(context), replicator_(replicator), listener_(listener) {}

  bool start_recording(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                       const PublishOptions& options);
  void record_frame(const PublishFrame& frame, TimePoint now);
  Result<void> upload_segment(const UploadSegment& upload, TimePoint now);
  void stop_recording(PublisherId publisher, TimePoint now);
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Recording {
    StreamName name;
    Epoch epoch;
    std::unique_ptr<Segmenter> segmenter;
    std::shared_ptr<SessionPlacement> placement;

    [[nodiscard]] SegmentId get_segment_id(uint32_t index) const {
      return {name.get_id(), epoch.generation, epoch.start_nonce, index};
    }
  };

  void submit_segment(PublisherId publisher, const SegmentId& id, SharedBytes bytes, TimePoint now);

  StorageContext& context_;
  Replicator& replicator_;
  StorageListener& listener_;
  absl::flat_hash_map<PublisherId, Recording> recordings_;
  uint64_t discarded_count_ = 0;
};

}  // namespace zephyr::storage
