#pragma once

#include <vector>

#include "base/frame.h"

/// Splits the audio payloads of MPEG-TS into access units.
namespace zephyr {

struct AudioUnit {
  /// Empty for a raw data block of AAC whose ADTS frame does not state where it starts.
  ByteSpan payload;
  Duration duration{};
  /// For AAC, the AudioSpecificConfig that the unit's ADTS header implies. Empty if that needs a
  /// program config element and the unit has none; encoders send it only in some units.
  Bytes record;
  /// Of the unit's header in the stream.
  size_t offset = 0;
};

/// Consumes the complete AAC or Opus units of `stream`, and leaves an incomplete last one. Skips
/// bytes that belong to no unit. `is_synchronized` says that `stream` follows a unit, and is
/// updated. Elsewhere, a header counts only at `packet_offset`, where the latest PES packet starts,
/// or if another header or the end of `stream` follows its unit.
std::vector<AudioUnit> read_audio_units(Codec codec, ByteSpan& stream, size_t packet_offset,
                                        bool& is_synchronized);

}  // namespace zephyr
