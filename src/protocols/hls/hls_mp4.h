#pragma once

#include <span>

#include "protocols/hls/hls_segment_builder.h"

/// Fragmented MP4 for HLS (RFC 8216, section 3.3). libavformat's muxer is not used because it ties
/// the audio clock to the sample rate, and cannot start in the middle of a track's timeline with a
/// given duration of the last frame.
namespace zephyr {

/// Returns the initialization segment of one track for each result of `find_source_frame`.
/// `duration` is that of all fragments of a file, and 0 for a playlist.
Bytes mux_mp4_initialization(std::span<const MediaFrame> source_frames, bool is_chromium = false,
                             Duration duration = {});

/// Returns the media segment. H.264 and HEVC keyframes carry their parameter sets, for players that
/// read only the first initialization segment. Fails above `max_hls_segment_bytes`.
Result<Bytes> mux_mp4_fragments(const TrackMap<HlsTrack>& tracks);

/// Returns a media segment for Chromium, whose media source takes an initialization segment inside
/// it. One precedes each run of audio in another format than that of `source_frames`, and that of
/// `source_frames` follows the last. Chromium then needs a keyframe, so all video comes first.
Result<Bytes> mux_mp4_audio_runs(TrackMap<HlsTrack> tracks, std::vector<MediaFrame> source_frames);

}  // namespace zephyr
