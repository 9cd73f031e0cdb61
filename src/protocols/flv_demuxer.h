#pragma once

#include <optional>

#include "protocols/flv_tag.h"

namespace zephyr {

/// Turns one publisher's FLV audio and video tags into frames. Tracks are learned from the tags;
/// metadata plays no part.
class FlvDemuxer {
 public:
  /// In a stream without video, an audio frame becomes a keyframe at this interval.
  static constexpr Duration audio_keyframe_interval = 500ms;
  /// A configuration record travels with every keyframe, so it has its own limit.
  static constexpr size_t max_record_bytes = 64 << 10;

  /// Returns nothing for a configuration record and for a skipped tag. The frame's payload shares
  /// the memory of `body`.
  Result<std::optional<MediaFrame>> parse_tag(Track track, uint32_t timestamp_ms,
                                              const SharedBytes& body);

  /// Returns the number of tags skipped since the last call: unsupported codecs, packet types and
  /// tracks, and frames that cannot be decoded because nothing configures or starts their track.
  size_t take_skipped_count() { return std::exchange(skipped_count_, 0); }

 private:
  void set_record(Track track, Codec codec, ByteSpan record);
  bool prepare_video_frame(const FlvMediaPacket& packet);
  bool prepare_audio_frame(Codec codec);
  Duration unwrap_timestamp(uint32_t timestamp_ms);

  std::shared_ptr<const CodecConfiguration> configuration_ = std::make_shared<CodecConfiguration>();
  bool is_configuration_changed_ = false;
  bool has_video_started_ = false;
  std::optional<Duration> audio_keyframe_time_;
  std::optional<int64_t> timestamp_ms_;
  size_t skipped_count_ = 0;
};

}  // namespace zephyr
