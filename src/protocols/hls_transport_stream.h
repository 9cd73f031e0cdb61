#pragma once

#include <span>

#include "base/error.h"
#include "base/frame.h"

namespace zephyr {

/// Remuxes one segment's frames as a self-contained MPEG transport stream, keeping their
/// timestamps. Carries H.264, HEVC, AAC, MP3 and Opus; another track is left out, and it is an
/// error if that leaves none.
Result<Bytes> mux_transport_stream(std::span<const MediaFrame> frames);

}  // namespace zephyr
