#pragma once

#include <array>
#include <optional>

#include "base/frame.h"
#include "wire/media_codec.h"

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
  /// An announced track that has not started after this much of the other is withdrawn.
  static constexpr Duration track_start_timeout = 5s;
  /// A configuration record travels with every keyframe, so it has its own limit.
  static constexpr size_t max_record_bytes = max_codec_record_bytes;

  void set_record(Track track, Codec codec, ByteSpan record);

  /// Puts a track that the container declares into the configuration, with an empty record until
  /// the real one arrives, so that viewers prepare for it. Only a track's first call has an effect.
  void announce_track(Track track, Codec codec);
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
  enum class Announcement : uint8_t { none, pending, settled };

  bool prepare_video_frame(Codec codec, MediaFrame& frame);
  bool prepare_audio_frame(Codec codec);
  /// `frame` starts its own track's media, and may show that the other track never will.
  void update_announcements(const MediaFrame& frame);

  std::shared_ptr<const CodecConfiguration> configuration_ = std::make_shared<CodecConfiguration>();
  bool is_configuration_changed_ = false;
  std::array<Announcement, 2> announcements_{};
  bool has_video_started_ = false;
  bool was_video_interrupted_ = false;
  uint64_t lost_frame_count_ = 0;
  std::optional<Duration> first_frame_time_;
  std::optional<Duration> audio_keyframe_time_;
};

}  // namespace zephyr
