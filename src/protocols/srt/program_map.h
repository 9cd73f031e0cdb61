#pragma once

#include <array>
#include <optional>

#include "base/byte_codec.h"
#include "base/error.h"
#include "base/frame.h"

namespace zephyr {

struct ProgramTrack {
  uint16_t pid = 0;
  Codec codec = Codec::none;
  uint8_t opus_channel_count = 0;
};

/// Indexed by `Track`.
using ProgramTracks = std::array<std::optional<ProgramTrack>, 2>;

/// Reads the body of an MPEG-TS program map, and returns the first supported stream of each track.
/// Fails, naming the codec, if the program has video or audio only in an unsupported one.
Result<ProgramTracks> parse_program_map(ByteReader& reader);

}  // namespace zephyr
