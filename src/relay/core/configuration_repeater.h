#pragma once

#include "base/frame.h"

namespace zephyr {

/// Repeats a session's codec configuration on audio frames of its first 2 s, so that viewers who
/// miss the first keyframe resume the audio without waiting for the next one.
class ConfigurationRepeater {
 public:
  /// Takes every frame of the session, in order.
  void update_frame(MediaFrame& frame, TimePoint ingest_time) {
    if (remaining_count_ == 0) {
      return;
    }
    if (frame.configuration) {
      configuration_ = frame.configuration;
    } else if (configuration_ && frame.track == Track::audio && ingest_time >= next_time_) {
      frame.configuration = configuration_;
      next_time_ = ingest_time + repetition_interval;
      --remaining_count_;
    }
  }

 private:
  static constexpr Duration repetition_interval = 100ms;
  static constexpr int repetition_count = 20;

  std::shared_ptr<const CodecConfiguration> configuration_;
  TimePoint next_time_ = TimePoint::min();
  int remaining_count_ = repetition_count;
};

}  // namespace zephyr
