#pragma once

#include <map>

#include "storage/segmenter.h"

namespace zephyr::storage {

/// Puts the frames that a publisher uploads after its uplink dropped them back among its live ones.
/// The frames behind a missing one wait for up to `max_late_frame_delay`.
class LateFrameMerger final : public Segmenter {
 public:
  /// All sessions share `held_bytes`; above `max_held_bytes`, none waits.
  LateFrameMerger(std::unique_ptr<Segmenter> segmenter, uint64_t& held_bytes,
                  uint64_t max_held_bytes)
      : segmenter_(std::move(segmenter)),
        held_bytes_(held_bytes),
        max_held_bytes_(max_held_bytes) {}

  void add_frame(const PublishFrame& frame, TimePoint now) override;
  /// `frames` have consecutive sequence numbers, and may repeat or precede live ones.
  void add_late_frames(FrameSequence first, std::vector<MediaFrame> frames, TimePoint now);
  void finish_session(TimePoint now) override;

 private:
  struct HeldFrame {
    MediaFrame media;
    TimePoint arrival_time;
    bool is_late = false;
  };

  void hold_frame(FrameSequence sequence, HeldFrame&& frame);
  /// Stops waiting for the frames before any that arrived before `expiry_time`.
  void release_frames(TimePoint expiry_time, TimePoint now);

  std::unique_ptr<Segmenter> segmenter_;
  uint64_t& held_bytes_;
  uint64_t max_held_bytes_;
  std::map<FrameSequence, HeldFrame> held_frames_;
  FrameSequence next_sequence_;
  /// A frame since the last keyframe is missing, so late video may be undecodable.
  bool is_video_interrupted_ = false;
};

}  // namespace zephyr::storage
