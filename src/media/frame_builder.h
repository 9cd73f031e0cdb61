#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/frame.h"
#include "media/nal_units.h"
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

  /// Also announces the track. The record of a withdrawn track waits for the track's first frame.
  void set_record(Track track, Codec codec, ByteSpan record);

  /// Puts a track that the container declares into the configuration, with an empty record until
  /// the real one arrives, so that viewers prepare for it. Only a track's first call has an effect.
  void announce_track(Track track, Codec codec);
  /// Skips video until the next keyframe, after a loss. The loss and each skipped frame count as
  /// lost frames.
  void interrupt_video();

  void record_lost_frame() { ++lost_frame_count_; }
  void add_lost_frames(uint64_t frame_count) { lost_frame_count_ += frame_count; }
  uint64_t take_lost_frame_count() { return std::exchange(lost_frame_count_, 0); }
  /// The losses that no built frame has reported yet.
  [[nodiscard]] uint64_t get_lost_frame_count() const { return lost_frame_count_; }

  [[nodiscard]] bool has_video_started() const { return has_video_started_; }

  /// Returns nothing if `frame` cannot be decoded because nothing configures or starts its track,
  /// or if it is video without a picture, whose NAL units then join the next picture.
  std::optional<BuiltFrame> build_frame(Codec codec, MediaFrame frame);

 private:
  enum class Announcement : uint8_t { none, pending, withdrawn, settled };

  struct TrackState {
    Announcement announcement = Announcement::none;
    /// Of the other track's first frame after the announcement.
    std::optional<Duration> announcement_time;
    /// What a withdrawn track gets back at its first frame.
    Codec withdrawn_codec = Codec::none;
    Bytes withdrawn_record;
  };

  void update_configuration(Track track, Codec codec, ByteSpan record);
  void restore_withdrawn_track(Track track);
  [[nodiscard]] ByteSpan get_video_record(Codec codec) const;

  bool prepare_video_frame(Codec codec, MediaFrame& frame);
  bool prepare_audio_frame(Codec codec);
  /// `frame` starts its own track's media, and may show that the other track never will.
  void update_announcements(const MediaFrame& frame);

  CodecConfiguration configuration_;
  /// The copy that frames carry. Made only for a frame, since a change of one track's record must
  /// not cost a copy of the other's.
  std::shared_ptr<const CodecConfiguration> shared_configuration_ =
      std::make_shared<CodecConfiguration>();
  bool is_configuration_changed_ = false;
  std::array<TrackState, 2> tracks_;
  NalUnitCarrier unit_carrier_;
  bool has_video_started_ = false;
  bool was_video_interrupted_ = false;
  uint64_t lost_frame_count_ = 0;
  std::optional<Duration> audio_keyframe_time_;
};

}  // namespace zephyr
