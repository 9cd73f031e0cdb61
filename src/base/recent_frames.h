#pragma once

#include <span>
#include <vector>

#include "base/frame_list.h"

namespace zephyr {

/// A stream's frames that are within the relay deadline. Expired ones are released in batches, so
/// that appending a small frame reads no earlier frame.
class RecentFrames {
 public:
  /// Older frames are omitted even if they have not expired.
  static constexpr size_t max_frame_count = 256;
  /// A release follows each keyframe at once and after one deadline, or else after these limits or
  /// `max_frame_count` frames.
  static constexpr size_t release_interval_bytes = size_t{256} << 10;
  static constexpr Duration release_interval = 2s;

  void append_frame(const FramePtr& frame, TimePoint now) {
    ++appended_count_;
    appended_bytes_ += frame->media.payload.size();
    // A `GroupOfPictures` releases the same frames at a keyframe, so they are loaded only once.
    if (frame->media.is_keyframe || appended_count_ >= max_frame_count ||
        appended_bytes_ >= release_interval_bytes || now >= release_time_) {
      // In a steady stream, as many frames have expired as were appended.
      prefetch_frames(std::span(frames_).first(std::min(frames_.size(), appended_count_ + 1)));
      release_first_frames(frames_, frames_.size() - get_frames(now).size());
      appended_count_ = appended_bytes_ = 0;
      release_time_ = now + (frame->media.is_keyframe ? relay_frame_deadline : release_interval);
    }
    frames_.push_back(frame);
  }

  /// Oldest first.
  [[nodiscard]] std::span<const FramePtr> get_frames(TimePoint now) const {
    const auto newest = std::span(frames_).last(std::min(frames_.size(), max_frame_count));
    return {std::ranges::find_if(newest,
                                 [now](const FramePtr& frame) {
                                   return now - frame->ingest_time < relay_frame_deadline;
                                 }),
            newest.end()};
  }

  void erase_frames_if(const auto& is_erased) { std::erase_if(frames_, is_erased); }
  void clear() { frames_.clear(); }

  void prefetch_end() const { prefetch_list_end(frames_); }

 private:
  std::vector<FramePtr> frames_;
  /// Since the last release.
  size_t appended_count_ = 0;
  size_t appended_bytes_ = 0;
  TimePoint release_time_ = TimePoint::min();
};

}  // namespace zephyr
