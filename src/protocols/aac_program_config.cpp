#include "protocols/aac_program_config.h"

namespace zephyr {

std::vector<AacElement> read_aac_program_config(BitReader& reader) {
  // The instance tag, the object type and the sample rate index.
  reader.read_bits(10);
  uint32_t front_side_back_count = 0;
  for (int group = 0; group < 3; ++group) {
    front_side_back_count += reader.read_bits(4);
  }
  const uint32_t low_frequency_count = reader.read_bits(2);
  const uint32_t data_count = reader.read_bits(3);
  const uint32_t coupling_count = reader.read_bits(4);
  for (const int mixdown_width : {4, 4, 3}) {
    reader.read_bits(reader.read_bits(1) == 1 ? mixdown_width : 0);
  }
  std::vector<AacElement> elements;
  for (uint32_t index = 0; index < front_side_back_count + low_frequency_count; ++index) {
    const AacElementType type = index < front_side_back_count
                                    ? static_cast<AacElementType>(reader.read_bits(1))
                                    : AacElementType::low_frequency;
    elements.push_back({type, static_cast<uint8_t>(reader.read_bits(4))});
  }
  for (uint32_t index = 0; index < data_count + coupling_count; ++index) {
    reader.read_bits(index < data_count ? 4 : 5);
  }
  return elements;
}

}  // namespace zephyr
