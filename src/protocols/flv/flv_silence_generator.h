#pragma once

#include <vector>

#include "base/frame.h"

namespace zephyr {

/// Creates the silent audio that mpegts.js needs to follow a session with other audio, or with
/// none.
class FlvSilenceGenerator {
 public:
  struct AudioTag {
    uint32_t timestamp_ms = 0;
    Bytes body;
  };

  /// Call for each audio frame that the viewer gets.
  void record_frame(MediaFrame frame, uint32_t timestamp_ms);

  /// The player waits for every track of the FLV header. Returns the tags that continue the audio
  /// until `timestamp_ms`.
  std::vector<AudioTag> fill_pause(uint32_t timestamp_ms);

  /// The player holds the last frame back, and decodes it with the next record; a single frame does
  /// not displace it. Returns the tags that must precede the record of `configuration`: a frame in
  /// the old format and one in the new format, if those differ.
  std::vector<AudioTag> create_transition(
      const std::shared_ptr<const CodecConfiguration>& configuration);

 private:
  /// Has no configuration before the first frame, and from a new record to its first frame.
  MediaFrame last_frame_;
  uint32_t last_timestamp_ms_ = 0;
  /// Since `last_frame_`.
  int64_t silent_frame_count_ = 0;
};

}  // namespace zephyr
