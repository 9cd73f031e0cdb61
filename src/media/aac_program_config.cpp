#include "media/aac_program_config.h"

#include <algorithm>
#include <utility>

namespace zephyr {

namespace {

struct BitWriter {
  void write_bits(int count, size_t value) {
    for (; count > 0; ++position) {
      bytes.resize(position / 8 + 1);
      bytes.back() |= (value >> --count & 1) << (7 - position % 8);
    }
  }

  Bytes bytes;
  size_t position = 0;
};

}  // namespace

size_t AacProgram::count_channels() const {
  return elements.size() +
         std::ranges::count(elements, AacElementType::channel_pair, &AacElement::type);
}

AacProgram read_aac_program_config(BitReader& reader) {
  // The instance tag, the object type and the sample rate index.
  reader.read_bits(10);
  AacProgram program;
  uint32_t front_side_back_count = 0;
  for (uint32_t& count : program.front_side_back_counts) {
    count = reader.read_bits(4);
    front_side_back_count += count;
  }
  const uint32_t low_frequency_count = reader.read_bits(2);
  const uint32_t data_count = reader.read_bits(3);
  const uint32_t coupling_count = reader.read_bits(4);
  for (const int mixdown_width : {4, 4, 3}) {
    reader.read_bits(reader.read_bits(1) == 1 ? mixdown_width : 0);
  }
  for (uint32_t index = 0; index < front_side_back_count + low_frequency_count; ++index) {
    const AacElementType type = index < front_side_back_count
                                    ? static_cast<AacElementType>(reader.read_bits(1))
                                    : AacElementType::low_frequency;
    program.elements.push_back({type, static_cast<uint8_t>(reader.read_bits(4))});
  }
  for (uint32_t index = 0; index < data_count + coupling_count; ++index) {
    reader.read_bits(index < data_count ? 4 : 5);
  }
  return program;
}

Bytes encode_aac_program_config(const AacProgram& program, uint32_t object_type,
                                uint32_t sample_rate_index) {
  constexpr uint32_t element_id = 5;
  BitWriter writer;
  writer.write_bits(3, element_id);
  writer.write_bits(4, 0);  // The instance tag.
  writer.write_bits(2, object_type - 1);
  writer.write_bits(4, sample_rate_index);
  for (const uint32_t count : program.front_side_back_counts) {
    writer.write_bits(4, count);
  }
  writer.write_bits(
      2, std::ranges::count(program.elements, AacElementType::low_frequency, &AacElement::type));
  writer.write_bits(10, 0);  // No data or coupling element, and no mixdown.
  for (const AacElement& element : program.elements) {
    writer.write_bits(element.type == AacElementType::low_frequency ? 0 : 1,
                      std::to_underlying(element.type));
    writer.write_bits(4, element.instance_tag);
  }
  writer.bytes.push_back(0);  // The length of the comment.
  return writer.bytes;
}

Bytes create_silent_aac_frame(const std::vector<AacElement>& elements) {
  // Gain (8 bits), window (4), band count (6) and the four flags of the optional tools.
  constexpr int channel_bit_count = 22;
  constexpr uint32_t end_element = 7;
  BitWriter writer;
  for (const AacElement& element : elements) {
    writer.write_bits(3, std::to_underlying(element.type));
    writer.write_bits(4, element.instance_tag);
    // A pair has a flag for a common window, and two channels.
    writer.write_bits(element.type == AacElementType::channel_pair ? 1 + 2 * channel_bit_count
                                                                   : channel_bit_count,
                      0);
  }
  writer.write_bits(3, end_element);
  return writer.bytes;
}

}  // namespace zephyr
