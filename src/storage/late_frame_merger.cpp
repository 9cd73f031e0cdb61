#include "storage/late_frame_merger.h"

namespace zephyr::storage {
namespace {

uint64_t count_held_bytes(const MediaFrame& frame) {
  constexpr uint64_t entry_bytes = 256;
  const CodecConfiguration* configuration = frame.configuration.get();
  return entry_bytes + frame.payload.size() +
         (configuration != nullptr
              ? configuration->video_record.size() + configuration->audio_record.size()
              : 0);
}

}  // namespace

void LateFrameMerger::add_frame(const PublishFrame& frame, TimePoint now) {
  hold_frame(frame.sequence, {frame.media, now});
  release_frames(now - max_late_frame_delay, now);
}

void LateFrameMerger::add_late_frames(FrameSequence first, std::vector<MediaFrame> frames,
                                      TimePoint now) {
  for (size_t index = 0; index < frames.size(); ++index) {
    // A copy, so that one held frame does not retain the whole upload.
    frames[index].payload = SharedBytes(to_bytes(frames[index].payload.get_span()));
    hold_frame(first + index, {std::move(frames[index]), now, /*is_late=*/true});
  }
  // Nothing expires while only uploads arrive, as after the broadcast's last frame.
  release_frames(TimePoint::min(), now);
}

void LateFrameMerger::finish_session(TimePoint now) {
  release_frames(never, now);
  segmenter_->finish_session(now);
}

void LateFrameMerger::hold_frame(FrameSequence sequence, HeldFrame&& frame) {
  const uint64_t size_bytes = count_held_bytes(frame.media);
  if (sequence >= next_sequence_ && held_frames_.emplace(sequence, std::move(frame)).second) {
    held_bytes_ += size_bytes;
  }
}

void LateFrameMerger::release_frames(TimePoint expiry_time, TimePoint now) {
  for (; !held_frames_.empty(); held_frames_.erase(held_frames_.begin())) {
    auto& [sequence, frame] = *held_frames_.begin();
    if (sequence != next_sequence_) {
      if (frame.arrival_time >= expiry_time && held_bytes_ <= max_held_bytes_) {
        return;
      }
      is_video_interrupted_ = true;
    }
    next_sequence_ = sequence + 1;
    held_bytes_ -= count_held_bytes(frame.media);
    const bool is_video = frame.media.track == Track::video;
    is_video_interrupted_ = is_video_interrupted_ && !(is_video && frame.media.is_keyframe);
    if (!frame.media.is_placeholder() && !(frame.is_late && is_video && is_video_interrupted_)) {
      segmenter_->add_frame({.sequence = sequence, .media = std::move(frame.media)}, now);
    }
  }
}

}  // namespace zephyr::storage
