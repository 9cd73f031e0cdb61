#pragma once

#include <string>

#include "edge/stream_frame.h"

namespace zephyr {

/// Learns from a stream's frames which of its tracks WebRTC can play. It starts anew with each
/// publisher session.
class PlaybackChecker {
 public:
  void inspect_frame(const StreamFrame& frame);

  /// True if the frames so far suffice to judge both tracks.
  [[nodiscard]] bool is_conclusive() const;
  /// False also if the stream has no such track, or its configuration is not known.
  [[nodiscard]] bool can_play(Track track) const;
  /// Returns why the stream's `track` cannot be played; empty if it can, or is absent or unknown.
  [[nodiscard]] std::string describe_problem(Track track) const;
  /// The video's codec configuration record; empty if it is not known.
  [[nodiscard]] ByteSpan get_video_record() const {
    return configuration_ ? ByteSpan(configuration_->video_record) : ByteSpan();
  }

 private:
  Epoch epoch_;
  std::shared_ptr<const CodecConfiguration> configuration_;
  Duration presentation_time_ = Duration::min();
  size_t video_frame_count_ = 0;
  bool has_composition_offsets_ = false;
  bool has_reordered_frames_ = false;
};

}  // namespace zephyr
