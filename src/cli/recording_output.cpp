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
  std::vector<MediaFrame> frames = segment.frames;
  for (MediaFrame& media : frames) {
    timeline_.normalize_frame(media, TimePoint());
  }
  remove_presentation_jumps(frames);
  for (MediaFrame& media : frames) {
    output_->write_frame({.epoch = epoch, .media = std::move(media)});
  }
}

}  // namespace zephyr
