#pragma once

#include "base/frame.h"

namespace zephyr {

/// The codecs and the recent bitrate of a session's highest rendition.
class IngestMeter {
 public:
  void record_frame(const MediaFrame& frame, TimePoint now) {
    if (now >= window_start_ + window_duration) {
      const bool is_adjacent = now < window_start_ + 2 * window_duration;
      previous_start_ = is_adjacent ? window_start_ : now;
      previous_bytes_ = is_adjacent ? window_bytes_ : 0;
      window_start_ = now;
      window_bytes_ = 0;
    }
    window_bytes_ += frame.payload.size();
    reference_picture_count_ += frame.track == Track::video && !frame.is_disposable ? 1 : 0;
    knows_codecs_ |= frame.configuration || frame.is_keyframe;
    if (frame.configuration) {
      video_codec_ = frame.configuration->video_codec;
      audio_codec_ = frame.configuration->audio_codec;
    }
  }

  /// The average of the last 2 to 4 s.
  [[nodiscard]] uint64_t compute_bitrate_bps(TimePoint now) const {
    if (now >= window_start_ + 2 * window_duration) {
      return 0;
    }
    const Duration duration = std::max<Duration>(now - previous_start_, 1s);
    return (previous_bytes_ + window_bytes_) * 8 * Duration(1s).count() / duration.count();
  }
  /// False until the first keyframe of a session that continues its broadcast between two.
  [[nodiscard]] bool knows_codecs() const { return knows_codecs_; }
  [[nodiscard]] uint64_t get_reference_picture_count() const { return reference_picture_count_; }
  [[nodiscard]] Codec get_video_codec() const { return video_codec_; }
  [[nodiscard]] Codec get_audio_codec() const { return audio_codec_; }

 private:
  /// The usual keyframe interval.
  static constexpr Duration window_duration = 2s;

  TimePoint previous_start_;
  TimePoint window_start_ = TimePoint::min();
  uint64_t previous_bytes_ = 0;
  uint64_t window_bytes_ = 0;
  uint64_t reference_picture_count_ = 0;
  bool knows_codecs_ = false;
  Codec video_codec_ = Codec::none;
  Codec audio_codec_ = Codec::none;
};

}  // namespace zephyr
