#pragma once

#include <optional>

#include "base/frame.h"

namespace zephyr {

/// Repeats a session's codec configuration on audio frames, so that viewers get audio without
/// waiting for a keyframe: in the first 2 s, for those who miss the first keyframe, and while the
/// video is paused, for those who join.
class ConfigurationRepeater {
 public:
  /// Takes every frame of the session, in order.
  void update_frame(MediaFrame& frame, TimePoint ingest_time) {
    frame.is_audio_join_point = false;
    if (frame.configuration) {
      configuration_ = frame.configuration;
    }
    if (frame.track == Track::video || frame.is_keyframe) {
      audio_run_start_.reset();
      return;
    }
    audio_run_start_ = audio_run_start_.value_or(AudioRunStart{frame.decode_time, ingest_time});
    if (!configuration_ || ingest_time < next_time_) {
      return;
    }
    // Either time alone also passes in a burst of audio or a stall of the uplink.
    frame.is_audio_join_point =
        configuration_->video_codec != Codec::none &&
        frame.decode_time - audio_run_start_->decode_time >= min_video_pause &&
        ingest_time - audio_run_start_->ingest_time >= min_video_pause;
    if (frame.is_audio_join_point || (remaining_count_ > 0 && !frame.configuration)) {
      frame.configuration = configuration_;
      next_time_ = ingest_time + repetition_interval;
      remaining_count_ -= remaining_count_ > 0 ? 1 : 0;
    }
  }

 private:
  /// The first audio frame since the last video frame or keyframe.
  struct AudioRunStart {
    Duration decode_time;
    TimePoint ingest_time;
  };

  static constexpr Duration repetition_interval = 100ms;
  static constexpr int initial_repetition_count = 20;
  static constexpr Duration min_video_pause = 500ms;

  std::shared_ptr<const CodecConfiguration> configuration_;
  std::optional<AudioRunStart> audio_run_start_;
  TimePoint next_time_ = TimePoint::min();
  int remaining_count_ = initial_repetition_count;
};

}  // namespace zephyr
