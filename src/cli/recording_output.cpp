#include "cli/recording_output.h"

#include "wire/segment_timeline.h"

namespace zephyr {

void RecordingOutput::write_segment(const Segment& segment) {
  if (!output_) {
    output_.emplace(path_);
  }
  const SegmentId& id = segment.header.id;
  const Epoch epoch{id.generation, id.start_nonce};
  if (std::exchange(epoch_, epoch) != epoch) {
    timeline_ = TimelineNormalizer(max_recorded_pause);
  }
  for (MediaFrame media : segment.frames) {
    timeline_.normalize_frame(media, TimePoint());
    output_->write_frame({.epoch = epoch, .media = std::move(media)});
  }
}

}  // namespace zephyr
