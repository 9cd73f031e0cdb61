#pragma once

#include <map>

#include "protocols/hls/hls_segment_plan.h"

namespace zephyr {

/// Twice the largest stored segment. Parameter sets, padding and repeated frames can make a segment
/// grow a thousandfold.
inline constexpr size_t max_hls_segment_bytes = size_t{64} << 20;

/// Of all stored segments that one HLS segment is built from. The longest one, with its references,
/// has 200,000 at 240 Hz with 2.5 ms Opus packets.
inline constexpr size_t max_hls_frame_count = size_t{1} << 18;

using StoredSegments = std::map<SegmentId, SharedBytes>;
/// The frames of stored segments, after `normalize_segment_frames`.
using StoredFrames = std::map<SegmentId, std::vector<MediaFrame>>;

/// One track of an HLS segment.
struct HlsTrack {
  /// With rising decode times, and each with the configuration in effect.
  std::vector<MediaFrame> frames;
  /// The end of the last frame.
  Duration end_time{};
};

/// Fails if a segment is invalid, or if all together exceed `max_hls_frame_count`.
Result<StoredFrames> parse_stored_segments(const StoredSegments& segments);

/// Returns the frame of `frames` that configures `track` and fills its pauses: the first video
/// keyframe, or the middle audio frame. Fails if there is none in a codec that HLS carries.
Result<MediaFrame> find_source_frame(std::span<const MediaFrame> frames, Track track);

/// Returns that frame for each track of `plan`.
Result<std::vector<MediaFrame>> find_source_frames(const HlsSegmentPlan& plan,
                                                   const StoredFrames& segments);

/// Moves the frames of `plan` to the playlist's timeline, and makes each track cover its interval,
/// because a player stalls or skips where one track has no frame. Silence fills a pause of the
/// audio. The last picture stays during a pause of the video, and a keyframe is repeated only where
/// there is none to hold or the pause is long. `segments` has all of `plan.list_segment_ids()`.
/// Silence replaces audio in another codec than its source, and with
/// `has_fixed_audio_configuration` also audio with another record.
/// `has_fixed_channel_layout` does so only for AAC with an incompatible channel layout.
Result<TrackMap<HlsTrack>> build_hls_tracks(const HlsSegmentPlan& plan,
                                            const StoredFrames& segments,
                                            bool has_fixed_audio_configuration,
                                            bool has_fixed_channel_layout = false);

}  // namespace zephyr
