#pragma once

#include <array>
#include <vector>

#include "media/bit_reader.h"

namespace zephyr {

/// The syntactic elements of a raw data block that carry output channels (ISO/IEC
/// 14496-3, 4.4.2.1).
enum class AacElementType : uint8_t { single_channel = 0, channel_pair = 1, low_frequency = 3 };

struct AacElement {
  AacElementType type = AacElementType::single_channel;
  uint8_t instance_tag = 0;
};

struct AacProgram {
  /// The elements that each raw data block needs: front, side, back and low-frequency ones.
  std::vector<AacElement> elements;
  std::array<uint32_t, 3> front_side_back_counts{};

  [[nodiscard]] size_t count_channels() const;
};

/// Reads a program config element (4.4.1.1) up to the byte alignment before its comment.
AacProgram read_aac_program_config(BitReader& reader);

/// Returns a program config element with its element id, as whole bytes for the start of a raw data
/// block.
Bytes encode_aac_program_config(const AacProgram& program, uint32_t object_type,
                                uint32_t sample_rate_index);

/// Returns a raw data block (4.4.2.1) whose channels have no scale factor band.
Bytes create_silent_aac_frame(const std::vector<AacElement>& elements);

}  // namespace zephyr
