#pragma once

#include <optional>

#include "media/frame_builder.h"
#include "protocols/counter_unwrapping.h"
#include "protocols/flv/flv_tag.h"

namespace zephyr {

/// Turns one publisher's FLV audio and video tags into frames. Tracks are learned from the tags;
/// metadata only announces one that starts late.
class FlvDemuxer {
 public:
  /// Returns nothing for a configuration record and for a skipped tag. The frame's payload shares
  /// the memory of `body`.
  Result<std::optional<MediaFrame>> parse_tag(Track track, uint32_t timestamp_ms,
                                              const SharedBytes& body);

  /// Announces the tracks that an `onMetaData` tag declares. Ignores any other or malformed `body`.
  void parse_script_tag(ByteSpan body);

  /// Returns a message for the publisher, once for each track that had an unsupported codec.
  std::optional<std::string> take_codec_problem() { return std::exchange(codec_problem_, {}); }

  /// Returns the number of tags skipped since the last call: unsupported codecs, packet types and
  /// tracks, and frames that cannot be decoded because nothing configures or starts their track.
  size_t take_skipped_count() { return std::exchange(skipped_count_, 0); }

 private:
  FrameBuilder builder_;
  /// Encoders wrap at 2^31 or at 2^32; the signed 31-bit difference is right for both.
  TimestampUnwrapper<31> timestamps_{1000};
  /// See `encode_color_info_line`.
  std::string color_info_line_;
  size_t skipped_count_ = 0;
  std::array<bool, 2> has_reported_codec_{};
  std::optional<std::string> codec_problem_;
};

}  // namespace zephyr
