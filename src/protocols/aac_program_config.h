#pragma once

#include <vector>

#include "protocols/bit_reader.h"

namespace zephyr {

/// The syntactic elements of a raw data block that carry output channels (ISO/IEC
/// 14496-3, 4.4.2.1).
enum class AacElementType : uint8_t { single_channel = 0, channel_pair = 1, low_frequency = 3 };

struct AacElement {
  AacElementType type = AacElementType::single_channel;
  uint8_t instance_tag = 0;
};

/// Reads a program config element (4.4.1.1) up to the byte alignment before its comment, and
/// returns the elements that each raw data block needs.
std::vector<AacElement> read_aac_program_config(BitReader& reader);

}  // namespace zephyr
