#pragma once

#include <span>

#include "base/error.h"
#include "base/frame.h"

namespace zephyr {

/// Twice the largest segment. The muxer repeats the parameter sets at every keyframe and pads every
/// frame, so a segment of tiny frames would otherwise grow a thousandfold.
inline constexpr size_t max_transport_stream_bytes = size_t{64} << 20;

/// Remuxes one segment's frames as a self-contained MPEG transport stream, keeping their
/// timestamps. Carries H.264, HEVC, AAC, MP3 and Opus; another track is left out, and it is an
/// error if that leaves none.
Result<Bytes> mux_transport_stream(std::span<const MediaFrame> frames);

}  // namespace zephyr
