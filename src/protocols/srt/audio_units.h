#pragma once

#include <vector>

#include "base/frame.h"

/// Splits the audio payloads of MPEG-TS into access units.
namespace zephyr {

struct AudioUnit {
  ByteSpan payload;
  Duration duration{};
  /// For AAC, the AudioSpecificConfig that the unit's ADTS header implies. Empty if that needs a
  /// program config element and the unit has none; encoders send it only in some units.
  Bytes record;
};

/// Consumes the complete AAC or Opus units at the start of `stream`, and leaves an incomplete last
/// one. Consumes everything from an invalid header on.
std::vector<AudioUnit> read_audio_units(Codec codec, ByteSpan& stream);

}  // namespace zephyr
