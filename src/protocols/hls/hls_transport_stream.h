#pragma once

#include "protocols/hls/hls_segment_builder.h"

namespace zephyr {

/// Returns the frames of both tracks for `mux_transport_stream`, in order of decode time.
std::vector<MediaFrame> interleave_for_transport_stream(TrackMap<HlsTrack> tracks);

/// Returns a self-contained MPEG transport stream. Carries H.264, HEVC, AAC, MP3 and Opus; another
/// track is left out, and it is an error if that leaves none. Fails above `max_hls_segment_bytes`.
Result<Bytes> mux_transport_stream(std::span<const MediaFrame> frames);

}  // namespace zephyr
