#pragma once

#include <span>

#include "base/edge_messages.h"
#include "protocols/hls/hls_playlist_pin.h"
#include "protocols/hls/hls_segment_plan.h"

namespace zephyr {

struct HlsPlaylistEntry {
  HlsSegmentPlan plan;
  Duration duration{};
  /// The entry starts a session, or follows a missing stored segment.
  bool follows_interruption = false;
  /// Of each track's source.
  TrackMap<TrackInfo> source_tracks;
};

/// Places `segments`, which are in id order and all have their `media_info`, on one continuous
/// timeline, and joins them into HLS segments that start with a keyframe. Every entry has every
/// track of the recording. Appending to `segments` changes only the last entry, unless it adds a
/// track. A `pin` fixes the tracks and the timeline. Returns no entry if HLS carries none of the
/// codecs. Audio in `omitted_audio_codecs` is treated as a codec that HLS does not carry.
std::vector<HlsPlaylistEntry> plan_hls_segments(
    std::span<const SegmentInfo> segments, const std::optional<HlsPlaylistPin>& pin = std::nullopt,
    std::span<const Codec> omitted_audio_codecs = {});

/// True if `next` directly follows `previous` in one session.
bool is_consecutive(const SegmentId& previous, const SegmentId& next);

}  // namespace zephyr
