#pragma once

#include <cstdint>

#include "base/path_estimate.h"

namespace zephyr {

enum class PublisherState : uint8_t {
  /// No edge has accepted the current attempt. Viewers get nothing.
  connecting,
  /// Every recent frame was sent live.
  live,
  /// The uplink could not carry some frames of the last 3 s in time.
  degraded,
  /// The edge has been silent for 500 ms and no other edge has replied. Viewers get nothing.
  stalled,
  /// `PublisherListener::handle_finish` was called.
  finished,
  /// The broadcast has ended, because its registrars have lost the ticket. Frames are ignored, so
  /// start a new one. `handle_finish` follows the upload of the unacknowledged segments.
  recovering,
};

struct TrackCounters {
  /// Given to `Publisher::send_frame` since the first acceptance.
  uint64_t frame_count = 0;
  /// Those that were not sent live, because the uplink was too slow or no edge was connected.
  uint64_t dropped_frame_count = 0;
};

struct PublisherStatus {
  PublisherState state = PublisherState::connecting;
  TrackCounters video;
  TrackCounters audio;
  /// Items of the control API that exceeded `MetadataWriter::max_pending_bytes`.
  uint64_t dropped_metadata_count = 0;
  /// The average of the last seconds.
  double source_bitrate_bps = 0;
  /// As of the last frame.
  PathEstimate uplink;
  /// Complete segments that wait for their upload or acknowledgement.
  size_t unacknowledged_segment_count = 0;
};

}  // namespace zephyr
