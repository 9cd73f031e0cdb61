#pragma once

#include <optional>

#include "base/frame.h"

namespace zephyr {

struct BuiltFrame {
  MediaFrame media;
  /// Frames lost or skipped because of a loss since the previous built frame; a lower bound.
  uint64_t lost_frame_count = 0;
};

/// Tracks one publisher's codec configuration, and gives its frames the configuration and the
/// keyframe flags that `MediaFrame` requires, whichever container they came in.
class FrameBuilder {
 public:
  /// In a stream without video, an audio frame becomes a keyframe at this interval.
  static constexpr Duration audio_keyframe_interval = 500ms;
  /// How much audio is skipped while announced video has not started.
  static constexpr Duration video_start_timeout = 2s;
  /// A configuration record travels with every keyframe, so it has its own limit.
  static constexpr size_t max_record_bytes = 64 << 10;

  void set_record(Track track, Codec codec, ByteSpan record);

  /// Announces video whose parameter sets are in band, so that the stream does not start as one
  /// without video.
  void expect_video() { is_video_expected_ = true; }
  /// Skips video until the next keyframe, after a loss. Once video has started, the loss and each
  /// skipped frame count as lost frames.
  void interrupt_video();

  void record_lost_frame() { ++lost_frame_count_; }
  /// The losses that no built frame has reported yet.
  [[nodiscard]] uint64_t get_lost_frame_count() const { return lost_frame_count_; }

  [[nodiscard]] bool has_video_started() const { return has_video_started_; }

  /// Returns nothing if `frame` cannot be decoded because nothing configures or starts its track.
  std::optional<BuiltFrame> build_frame(Codec codec, MediaFrame frame);

 private:
  bool prepare_video_frame(Codec codec, const MediaFrame& frame);
  bool prepare_audio_frame(Codec codec, const MediaFrame& frame);

  std::shared_ptr<const CodecConfiguration> configuration_ = std::make_shared<CodecConfiguration>();
  bool is_configuration_changed_ = false;
  bool is_video_expected_ = false;
  bool has_video_started_ = false;
  bool was_video_interrupted_ = false;
  uint64_t lost_frame_count_ = 0;
  std::optional<Duration> first_audio_time_;
  std::optional<Duration> audio_keyframe_time_;
};

}  // namespace zephyr
